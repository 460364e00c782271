//! Finds the key that the target of `pallas revoke` denotes. A revocation is permanent, so any doubt is an error.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use pallas_codec::entry::WritePosition;
use pallas_codec::signing::PublicKey;
use pallas_server::admin::AdminClient;
use pallas_status::finding::format_duration;
use pallas_wire::collection::ENROLMENT_COLLECTION;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::identity::Role;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use pallas_wire::status::ServerState;
use pallas_wire::system_record::Enrolment;

use super::authority::Authority;

#[derive(Default)]
struct KnownKey {
    name: String,
    description: String,
    is_revoked: bool,
    /// Whether the fleet key has issued it to a device, at an unknown time.
    is_issued_device: bool,
    enrolment_position: Option<WritePosition>,
    /// For the key of a used invitation, the first key of the store that has used it.
    member_key: Option<PublicKey>,
    /// Present if the server lists a device under this key.
    is_online: Option<bool>,
}

/// What the signer has issued, and what has joined the site.
#[derive(Default)]
pub struct KnownKeys {
    keys: BTreeMap<PublicKey, KnownKey>,
    /// For each used invitation's key, that of its device.
    device_keys: BTreeMap<PublicKey, PublicKey>,
    /// Whether the site's format level makes a restarted server list an absent device under its first key.
    has_outdated_listings: bool,
}

impl KnownKeys {
    /// Of the devices that `server` lists, it loads only those with the name or the key `target`, their namesakes and
    /// their copies.
    pub fn load(target: &str, authority: Option<&Authority>, server: Option<&mut AdminClient>) -> anyhow::Result<Self> {
        let mut known = Self::default();
        for subject in authority.map(Authority::list_issued).transpose()?.unwrap_or_default() {
            known.insert_key(subject.key, subject.name, subject.role.to_string()).is_issued_device =
                subject.role == Role::Device;
        }
        let Some(server) = server else { return Ok(known) };
        let target_key = parse_key(target);
        let mut devices = server.find_devices(&target_key.map_or(target.to_owned(), |key| key.to_string()))?;
        let status = server.get_status()?;
        known.has_outdated_listings = status.releases.format_level < FormatLevel::V0_4.0;
        for holder in &status.keys.holders {
            if let Some(key) = parse_key(&holder.key).filter(|key| !known.keys.contains_key(key)) {
                known.insert_key(key, holder.name.to_string(), "has a data key".to_owned());
            }
        }
        let is_revoked = |key: &PublicKey| status.revoked_keys.contains(&key.to_string());
        // A device is listed under one key, and only the log has those of its other invitations.
        if status.state == ServerState::Serving
            || target_key.is_none() && devices.iter().any(|device| !device.is_online)
        {
            for (Enrolment { name, invitation: invitation_key, device_key, member_key, .. }, position) in
                list_enrolments(server)?
            {
                known.keys.remove(&invitation_key);
                known.device_keys.insert(invitation_key, device_key);
                let entry = known.insert_key(device_key, name.to_string(), "device".to_owned());
                (entry.is_revoked, entry.enrolment_position) = (is_revoked(&invitation_key), Some(position));
                entry.member_key = Some(member_key);
            }
        }
        if let Some(device_key) = target_key.and_then(|key| known.device_keys.get(&key)) {
            devices = server.find_devices(&device_key.to_string())?;
        }
        // A copy of a store may use one of its former keys.
        let listed_keys = Vec::from_iter(devices.iter().filter_map(|device| parse_key(&device.key)));
        for (other, _) in listed_keys.into_iter().flat_map(|key| known.iter_store_keys(key)) {
            devices.extend(server.find_devices(&other.to_string())?);
        }
        for device in devices {
            let Some(key) = parse_key(&device.key) else { continue };
            let presence = match device.is_online {
                true => "online".to_owned(),
                false => format!("absent for {}", format_duration(device.absent_seconds)),
            };
            known.insert_key(key, device.name, presence).is_online = Some(device.is_online);
        }
        known.keys.iter_mut().for_each(|(key, entry)| entry.is_revoked |= is_revoked(key));
        Ok(known)
    }

    fn insert_key(&mut self, key: PublicKey, name: String, description: String) -> &mut KnownKey {
        let entry = self.keys.entry(key).or_default();
        (entry.name, entry.description) = (name, description);
        entry
    }

    /// A name must denote exactly one key that the site has not revoked. Letter case counts only if a name matches exactly.
    pub fn resolve_target(&self, target: &str) -> anyhow::Result<PublicKey> {
        if let Some(key) = parse_key(target) {
            return self.check_listing(key).map(|()| key);
        }
        let has_exact_name = self.keys.values().any(|entry| entry.name == target);
        let is_named = |name: &str| name == target || !has_exact_name && name.to_lowercase() == target.to_lowercase();
        let named = self.keys.iter().filter(|(_, entry)| is_named(&entry.name));
        let unrevoked = Vec::from_iter(named.clone().filter(|(_, entry)| !entry.is_revoked));
        match unrevoked[..] {
            [(&key, _)] if self.iter_store_keys(key).next().is_none() => Ok(key),
            [(&key, _)] => bail!(
                "the data directory of {target:?} has several keys; pass each of them instead, except one that a copy of \
                 that directory still needs:{}",
                format_keys(unrevoked.into_iter().chain(self.iter_store_keys(key)))
            ),
            [] if named.count() > 0 => bail!("every known key with the name {target:?} is revoked already"),
            [] => bail!("no known key has the name {target:?}; check the name on the status page, or pass the key"),
            _ => bail!(
                "several keys have the name {target:?}; pass one of them instead (`pallas credential show` prints the key \
                 of a credential that you want to keep):{}",
                format_keys(unrevoked)
            ),
        }
    }

    /// Fails if an absent device is listed under `key`, but may have used a later credential that would stay valid.
    fn check_listing(&self, key: PublicKey) -> anyhow::Result<()> {
        let Some(listed) = self.keys.get(&self.get_device_key(key)).filter(|entry| entry.is_online == Some(false))
        else {
            return Ok(());
        };
        let may_be_later = |entry: &KnownKey| {
            entry.enrolment_position > listed.enrolment_position || entry.is_issued_device && self.has_outdated_listings
        };
        let later = self.iter_namesakes(key).filter(|(_, entry)| entry.is_online.is_none() && may_be_later(entry));
        let lines = format_keys(later);
        ensure!(
            lines.is_empty(),
            "device {:?} may have used another key since; revoke these first:{lines}",
            listed.name
        );
        Ok(())
    }

    /// Returns a line for each other unrevoked key with the name of `key`, if there is any.
    pub fn format_namesakes(&self, key: PublicKey) -> Option<String> {
        Some(format_keys(self.iter_namesakes(key))).filter(|lines| !lines.is_empty())
    }

    /// Returns a line for each unrevoked key that the device listed under `key` also has.
    pub fn format_store_keys(&self, key: PublicKey) -> Option<String> {
        self.keys.get(&self.get_device_key(key))?.is_online?;
        Some(format_keys(self.iter_store_keys(key))).filter(|lines| !lines.is_empty())
    }

    /// Iterates over the unrevoked keys of the other invitations that the store of `key` has used.
    fn iter_store_keys(&self, key: PublicKey) -> impl Iterator<Item = (&PublicKey, &KnownKey)> {
        let key = self.get_device_key(key);
        let member_key = self.keys.get(&key).and_then(|entry| entry.member_key).unwrap_or(key);
        self.keys
            .iter()
            .filter(move |(other, entry)| **other != key && entry.member_key == Some(member_key) && !entry.is_revoked)
    }

    /// Fails if the device of `key` may have a later key that is still valid.
    pub fn check_later_keys(&self, key: PublicKey) -> anyhow::Result<()> {
        let unlisted = self.keys.get(&self.get_device_key(key)).filter(|target| target.is_online.is_none());
        let Some(target) = unlisted else { return self.check_listing(key) };
        let others = BTreeMap::from_iter(self.iter_namesakes(key).chain(self.iter_store_keys(key)));
        let later = others.into_iter().filter(|(_, entry)| entry.enrolment_position > target.enrolment_position);
        let (name, lines) = (&target.name, format_keys(later));
        ensure!(lines.is_empty(), "device {name:?} still has access by a later invitation; revoke these too:{lines}");
        Ok(())
    }

    fn get_device_key(&self, key: PublicKey) -> PublicKey {
        *self.device_keys.get(&key).unwrap_or(&key)
    }

    fn iter_namesakes(&self, key: PublicKey) -> impl Iterator<Item = (&PublicKey, &KnownKey)> {
        let key = self.get_device_key(key);
        let name = self.keys.get(&key).map(|entry| &entry.name);
        self.keys.iter().filter(move |(other, entry)| **other != key && Some(&entry.name) == name && !entry.is_revoked)
    }
}

fn format_keys<'a>(keys: impl IntoIterator<Item = (&'a PublicKey, &'a KnownKey)>) -> String {
    keys.into_iter().map(|(key, entry)| format!("\n  {key} ({})", entry.description)).collect()
}

fn parse_key(text: &str) -> Option<PublicKey> {
    hex::FromHex::from_hex(text).ok().map(PublicKey)
}

/// Lists the first uses of invitations, each with its position in the log.
fn list_enrolments(server: &mut AdminClient) -> anyhow::Result<Vec<(Enrolment, WritePosition)>> {
    let (mut enrolments, mut after) = (Vec::new(), None);
    loop {
        let (collection, prefix, order) = (ENROLMENT_COLLECTION.to_owned(), String::new(), Default::default());
        let query = Query::List { collection, prefix, after, limit: MAX_PAGE_ITEMS, order, as_of: None };
        let QueryResult::Records(page) = server.run_query(query)?.result? else {
            bail!("the server's answer is not a page of records");
        };
        enrolments.extend(page.items.iter().filter_map(|record| {
            let enrolment = Enrolment::parse(&record.id, &record.value).filter(|enrolment| !enrolment.is_salvaged)?;
            Some((enrolment, record.version))
        }));
        after = page.next;
        if after.is_none() {
            return Ok(enrolments);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_listed_key_of_an_absent_device_is_refused_only_while_a_later_one_is_valid() {
        let mut known = KnownKeys::default();
        let keys = [0, 1, 2].map(|index| PublicKey([index; 32]));
        for (position, key) in (1..).zip(keys) {
            known.insert_key(key, "phone".into(), String::new()).enrolment_position = Some(WritePosition(position));
        }
        known.keys.get_mut(&keys[1]).unwrap().is_online = Some(false);
        assert_eq!(keys.map(|key| known.resolve_target(&key.to_string()).is_ok()), [true, false, true]);

        known.keys.get_mut(&keys[2]).unwrap().is_revoked = true;
        assert_eq!(known.resolve_target(&keys[1].to_string()).unwrap(), keys[1]);
    }
}
