//! Resolves the `devices` of an event and the members of a partition.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rand::seq::SliceRandom;

use super::{Device, Member, Server, Site};
use crate::scenario::{DeviceAction, SERVING_ALIAS, Selection, SelectorKeyword, SelectorTerm};

impl Site {
    /// Returns the selected devices in random order. Destroyed devices are never selected.
    pub fn select_devices(&self, selection: &Selection, action: Option<DeviceAction>) -> Vec<Arc<Device>> {
        // Shuffling all devices first keeps later draws independent of how many devices match now.
        let mut devices = self.list_devices();
        devices.shuffle(&mut self.rng.lock());
        devices.retain(|device| {
            let settings = device.get_settings();
            !settings.is_destroyed
                && (settings.has_snapshot || action != Some(DeviceAction::Rollback))
                && selection.terms.iter().any(|term| self.matches_term(device, term))
        });
        if devices.len() < selection.count.unwrap_or(1) {
            self.add_warning(format!("only {} devices were eligible for {selection:?}", devices.len()));
        }
        devices.truncate(selection.count.unwrap_or(usize::MAX));
        devices
    }

    fn matches_term(&self, device: &Device, term: &SelectorTerm) -> bool {
        let (name, observation) = (&device.node.credential_name, self.get_last_serving_observation());
        let is_listed = |members: &[Member]| members.iter().any(|member| member.name == *name);
        match term {
            SelectorTerm::Number(number) => device.number == *number,
            SelectorTerm::Name(group) => self.spec.scenario.devices[device.get_settings().group].group == *group,
            SelectorTerm::Keyword(SelectorKeyword::All) => true,
            SelectorTerm::Keyword(SelectorKeyword::Connected) => device.is_connected(),
            SelectorTerm::Keyword(SelectorKeyword::Voters) => observation.is_some_and(|last| is_listed(&last.voters)),
            SelectorTerm::Keyword(SelectorKeyword::Ensemble) => {
                observation.is_some_and(|last| is_listed(&last.ensemble))
            }
        }
    }

    /// Returns the server `name`, or the leading one for [`SERVING_ALIAS`].
    pub fn select_server(&self, name: &str) -> Option<&Arc<Server>> {
        if name == SERVING_ALIAS {
            return self.find_leading_server();
        }
        self.servers.iter().find(|server| server.node.name == name)
    }

    /// Replaces any earlier partition. A node that several segments name belongs to the one that names it most exactly.
    pub fn apply_partition(&self, segments: &BTreeMap<String, Vec<SelectorTerm>>, one_way: Option<String>) {
        let mut terms: Vec<_> =
            segments.iter().flat_map(|(segment, terms)| terms.iter().map(move |term| (segment, term))).collect();
        terms.sort_by_key(|(_, term)| match term {
            SelectorTerm::Keyword(SelectorKeyword::All | SelectorKeyword::Connected) => 0,
            SelectorTerm::Name(_) => 1,
            SelectorTerm::Keyword(_) => 2,
            SelectorTerm::Number(_) => 3,
        });
        let (devices, mut members) = (self.list_devices(), HashMap::new());
        for (segment, term) in terms {
            let server = if let SelectorTerm::Name(name) = term { self.select_server(name) } else { None };
            let device_ids =
                devices.iter().filter(|device| self.matches_term(device, term)).map(|device| device.node.id);
            members.extend(device_ids.chain(server.map(|server| server.node.id)).map(|id| (id, segment.clone())));
        }
        let mut topology = self.link.lock_topology();
        (topology.segments, topology.one_way) = (members, one_way);
    }
}
