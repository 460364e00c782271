//! Says which peers have changed a provisional value, and which members several devices have changed at once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::Operation;
use pallas_wire::write::Change;
use serde_json::value::RawValue;

use super::view::{DeviceEdits, PendingEdits};

/// A deeper object counts as one value.
const MAX_MEMBER_DEPTH: usize = 16;

/// The pending writes of one peer to a record.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct PeerChange {
    /// The name of the peer.
    pub device: String,
    /// The time of its newest write, by its own clock.
    pub time_ms: i64,
    /// The writes that the saved state lacks, and the members that they change, as JSON pointers.
    pub write_count: u64,
    pub members: Vec<String>,
    /// The further writes that the value does not add, because the saved state may already include them.
    pub uncertain_count: u64,
}

/// A member to which several devices have given different values. The log will keep one of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConcurrentEdit {
    /// A JSON pointer. It is empty if a device has deleted the record.
    pub member: String,
    pub values: Vec<DeviceValue>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceValue {
    pub device: String,
    /// JSON text, or `None` if the device has removed the member.
    pub value: Option<Bytes>,
}

/// The names from the record down to a member.
type MemberPath = Vec<String>;

/// A record with the edits of only one device.
struct DeviceRecord<'a> {
    device: &'a DeviceEdits,
    base: Option<Bytes>,
    value: Option<Bytes>,
}

impl DeviceRecord<'_> {
    fn apply_edits(device: &DeviceEdits, base: Option<Bytes>, is_included: fn(&Change) -> bool) -> Option<Bytes> {
        device.edits.iter().fold(base, |value, edit| edit.apply_changes(value.as_ref(), is_included).unwrap_or(value))
    }

    fn list_changed_members(&self, base: Option<&Bytes>) -> Vec<MemberPath> {
        let mut paths = Vec::new();
        compare_values(Some(base.map_or(&b"{}"[..], |base| base)), self.value.as_deref(), &mut Vec::new(), &mut paths);
        paths
    }
}

impl PendingEdits {
    pub(crate) fn describe_edits(&self) -> (Vec<PeerChange>, Vec<ConcurrentEdit>) {
        // A missing record has its first `put` as the base of the devices that only edit it.
        let first_put = self.list_in_order().into_iter().find(|(_, edit)| edit.starts_with_put());
        let common_base = self.saved_value.clone().or(first_put.map(|(_, edit)| edit.changes[0].value.clone()));
        let is_creator =
            |device: &DeviceEdits| self.saved_value.is_none() && device.edits.iter().any(|edit| edit.starts_with_put());
        let records = Vec::from_iter(self.devices.iter().map(|device| {
            let base = common_base.clone().filter(|_| !is_creator(device));
            DeviceRecord { device, value: DeviceRecord::apply_edits(device, base.clone(), |_| true), base }
        }));
        let peer_changes = records.iter().filter(|record| !record.device.is_own).map(|record| {
            let DeviceEdits { name, edits, uncertain_times_ms, .. } = record.device;
            PeerChange {
                device: name.to_string(),
                time_ms: edits
                    .iter()
                    .map(|edit| edit.time_ms)
                    .chain(uncertain_times_ms.iter().copied())
                    .max()
                    .unwrap_or(0),
                write_count: edits.len() as u64,
                members: record.list_changed_members(record.base.as_ref()).iter().map(format_pointer).collect(),
                uncertain_count: uncertain_times_ms.len() as u64,
            }
        });
        // An edit of a record that one other device has created is no rival of that creation.
        let has_rival_creators = self.devices.iter().filter(|device| is_creator(device)).count() > 1;
        let concurrent_edits = find_concurrent_edits(&records, common_base.as_ref().filter(|_| !has_rival_creators));
        (peer_changes.collect(), concurrent_edits)
    }
}

/// The changes of a device that has created the record count from `creation_base`.
fn find_concurrent_edits(records: &[DeviceRecord<'_>], creation_base: Option<&Bytes>) -> Vec<ConcurrentEdit> {
    if records.len() < 2 {
        return Vec::new();
    }
    let changed =
        records.iter().map(|record| (record, record.list_changed_members(record.base.as_ref().or(creation_base))));
    let changed = Vec::from_iter(changed);
    let paths = BTreeSet::from_iter(changed.iter().flat_map(|(_, paths)| paths));
    let outermost_paths =
        paths.iter().filter(|path| (0..path.len()).all(|length| !paths.contains(&path[..length].to_vec())));
    // Increments add up, so they are no rivals of each other.
    let assigned_values = BTreeMap::from_iter(records.iter().enumerate().map(|(index, record)| {
        let is_assignment = |change: &Change| change.operation != Operation::Increment;
        (index, DeviceRecord::apply_edits(record.device, record.base.clone(), is_assignment))
    }));
    let find_edit = |path: &&MemberPath| {
        let is_writer = |index: &usize| changed[*index].1.iter().any(|other| other.starts_with(path));
        let writer_indexes = Vec::from_iter((0..records.len()).filter(is_writer));
        if writer_indexes.len() < 2
            || writer_indexes.iter().map(|index| find_member(&assigned_values[index], path)).all_equal()
        {
            return None;
        }
        let values = writer_indexes.into_iter().map(|index| DeviceValue {
            device: records[index].device.name.to_string(),
            value: find_member(&records[index].value, path),
        });
        Some(ConcurrentEdit { member: format_pointer(path), values: values.collect() })
    };
    outermost_paths.filter_map(find_edit).collect()
}

fn parse_members(json: &[u8]) -> Option<BTreeMap<String, &[u8]>> {
    let members: BTreeMap<String, &RawValue> = serde_json::from_slice(json).ok()?;
    Some(members.into_iter().map(|(name, value)| (name, value.get().as_bytes())).collect())
}

fn find_member(record: &Option<Bytes>, path: &MemberPath) -> Option<Bytes> {
    let json = path.iter().try_fold(record.as_deref()?, |json, name| parse_members(json)?.remove(name))?;
    Some(Bytes::copy_from_slice(json))
}

/// Adds the members below `path` whose text differs to `changed_paths`.
fn compare_values(
    before: Option<&[u8]>,
    after: Option<&[u8]>,
    path: &mut MemberPath,
    changed_paths: &mut Vec<MemberPath>,
) {
    if before == after {
        return;
    }
    let objects = before.and_then(parse_members).zip(after.and_then(parse_members));
    let Some((before, after)) = objects.filter(|_| path.len() < MAX_MEMBER_DEPTH) else {
        return changed_paths.push(path.clone());
    };
    for name in before.keys().merge(after.keys()).dedup() {
        path.push(name.clone());
        compare_values(before.get(name).copied(), after.get(name).copied(), path, changed_paths);
        path.pop();
    }
}

fn format_pointer(path: &MemberPath) -> String {
    path.iter().map(|name| format!("/{}", name.replace('~', "~0").replace('/', "~1"))).collect()
}
