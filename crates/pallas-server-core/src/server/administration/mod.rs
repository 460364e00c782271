//! The operator's commands to a running server: revocation (rule I4), the format level (rule U2) and forced recovery.

mod branches;

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_codec::keyring::KeyId;
use pallas_codec::rekey::{RekeyError, RekeyOrder};
use pallas_codec::signing::PublicKey;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::forced_recovery::{OrderWithRevocations, RecoveryRequest};
use pallas_wire::identity::{CertificateError, Revocation};
use pallas_wire::ids::{Member, get_branch_label};
use pallas_wire::quorum::GENESIS_VOTER_COUNT;
use pallas_wire::register::branch::LostStripes;
use pallas_wire::register::{RegisterValue, Version};

use super::Server;
use crate::succession::election::Election;

/// Longer than voters follow a failed server, and shorter than the timeout of `pallas restore force`.
const ORDER_REFUSAL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, serde::Serialize, serde::Deserialize, thiserror::Error)]
pub enum AdministrationError {
    #[error("this server does not hold the site's epoch; send the command to the server that is serving")]
    NoEpoch,
    #[error("the revocation is not valid for this site: {0}")]
    InvalidRevocation(#[from] CertificateError),
    #[error("the administrator who signed the revocation is revoked")]
    RevokedSigner,
    #[error("a server cannot revoke itself; switch it off, and send the command to the spare that takes over")]
    OwnKey,
    #[error(
        "neither this server nor a connected device holds a register value; bring more of the site's devices online, \
         or start the server with --seed-dir and a backup"
    )]
    NoValue,
    #[error("the connected devices hold no readable manifest; bring more of the site's devices online first")]
    NoManifest,
    #[error("this server is serving, so the site needs no forced recovery")]
    NotBlocked,
    #[error("the recovery order is not signed by this fleet's key")]
    InvalidOrderSignature,
    #[error("the recovery order is for another server start or history, or was used before; request a new one")]
    OutdatedOrder,
    #[error("headquarters has revoked this server's credential; recover with another one")]
    RevokedByOrder,
    #[error(
        "an earlier order has used the branch of this one, so headquarters' fleet directory is an old copy; sign the \
         request again"
    )]
    UsedBranch,
    #[error("this server is serving, and the order is not for the attachments that it lacks now; request a new one")]
    OtherLosses,
    #[error(
        "the new format level needs {GENESIS_VOTER_COUNT} connected devices of this release as voters, and the site has \
         {0}; upgrade more devices first"
    )]
    TooFewUpgradedDevices(usize),
    #[error(
        "these connected devices may have what the site needs, but are too old; upgrade them or switch them off: {0}"
    )]
    RefusedDevices(String),
    #[error(transparent)]
    Rekey(#[from] RekeyError),
    #[error(
        "the rekey order lists {name:?}, which the site has revoked; have headquarters run `pallas revoke {key}`, which \
         signs a new order"
    )]
    RevokedRecipient { name: String, key: PublicKey },
    #[error(
        "the rekey order lacks an earlier key of the site, so headquarters' fleet directory is an old copy; save each order \
         below under its name in sites/SITE/rekey-orders/ there, and then run `pallas site rekey`"
    )]
    OmittedRekeyOrders(Vec<RekeyOrder>),
    #[error(
        "this server lacks data key {0}; use another spare, or apply a new order of `pallas site rekey` to this one"
    )]
    MissingKey(KeyId),
}

/// A command only changes state. Its effects follow with the next event, at the latest with the next timer.
impl Server {
    /// Blocks the revoked key at once. It appears in the status's `revoked_keys` once the register holds it.
    pub fn revoke_key(&mut self, revocation: Revocation) -> Result<(), AdministrationError> {
        revocation.verify(&self.context.config.site)?;
        if revocation.key == self.context.config.signing_key.public_key() {
            return Err(AdministrationError::OwnKey);
        }
        let leadership = self.leadership.as_mut().ok_or(AdministrationError::NoEpoch)?;
        leadership.add_revocation(&mut self.context, revocation).then_some(()).ok_or(AdministrationError::RevokedSigner)
    }

    /// Lets the site use every format of this release. The status shows the new level once the register holds it.
    pub fn raise_format_level(&mut self) -> Result<FormatLevel, AdministrationError> {
        let level = self.context.config.archive.max_format_level;
        let leadership = self.leadership.as_mut().filter(|leadership| leadership.is_restored());
        let leadership = leadership.ok_or(AdministrationError::NoEpoch)?;
        let device_count = self.context.presence.count_devices_for_level(level);
        if level > leadership.value().membership.format_level && device_count < GENESIS_VOTER_COUNT {
            return Err(AdministrationError::TooFewUpgradedDevices(device_count));
        }
        leadership.raise_format_level(&mut self.context, level);
        Ok(level)
    }

    /// Returns a request to give up every voter and tail holder that is not connected, and every blocked stripe. A
    /// serving server gives up only deferred attachments.
    pub fn create_recovery_request(&self) -> Result<RecoveryRequest, AdministrationError> {
        if let Some(key_id) = self.context.config.keyring.find_missing_key() {
            return Err(AdministrationError::MissingKey(key_id));
        }
        let lost_attachments = self.check_blocked()?;
        if !self.refused_devices.is_empty() {
            return Err(AdministrationError::RefusedDevices(self.list_refused_devices().join(", ")));
        }
        let seed_value = self.discovery.find_later_seed_value().map(|local| local.value.as_ref());
        let value = seed_value.filter(|_| self.leadership.is_none()).or(self.get_newest_value());
        let value = value.ok_or(AdministrationError::NoValue)?;
        let highest_epoch = self.discovery.epochs.highest.max(seed_value.unwrap_or(value).version().epoch);
        let connected = self.list_connected_members();
        let lost_stripes = self.context.archive.list_blocked_stripes(&self.context.presence);
        let rollback_version = if self.context.archive.is_root_blocked(&self.context.presence) {
            Some(self.find_older_version(value)?)
        } else {
            self.find_rollback_value(value, &lost_stripes).map(|local| local.version())
        };
        let (is_rollback, base) = (rollback_version.is_some(), rollback_version.unwrap_or(value.version()));
        let retained_base = self.discovery.iter_retained_values(&self.context).find(|value| value.version() == base);
        let base_value = self.discovery.local_values.complete.get(&base).or(retained_base);
        let values = base_value.map(AsRef::as_ref).into_iter().chain([value]);
        let memberships =
            self.discovery.membership.as_deref().into_iter().chain(values.clone().map(|value| &value.membership));
        let voters = memberships.flat_map(|membership| membership.voter_sets.iter().flatten());
        let tail_holders = values.flat_map(|value| &value.extents).flat_map(|extent| extent.iter_named_members());
        // A voter with a newer value cannot promise for an older one.
        let newer_members: BTreeSet<Member> = self
            .iter_value_versions()
            .filter(|(_, version)| is_rollback && *version > base)
            .map(|(member, _)| member)
            .collect();
        Ok(RecoveryRequest {
            site_name: self.context.config.site.name.clone(),
            genesis: value.membership.genesis,
            base,
            is_rollback,
            candidate: self.context.candidate,
            generation: highest_epoch.generation.saturating_add(1),
            excluded: voters
                .chain(tail_holders)
                .filter(|_| lost_attachments.is_none())
                .filter(|(member, _)| !connected.contains(member) || newer_members.contains(member))
                .map(|(member, name)| (*member, name.clone()))
                .collect(),
            lost_stripes: if is_rollback { LostStripes::default() } else { lost_attachments.unwrap_or(lost_stripes) },
            sealed_position: if is_rollback {
                self.find_rollback_position(value, base)
            } else {
                value.archive.sealed.write
            },
            connected_device_count: connected.len(),
        })
    }

    /// Asks a device for the value with `version`, unless it is known. A request for a rollback to it then has the exact
    /// position instead of a lower bound. Returns whether a device was asked.
    pub fn fetch_older_value(&mut self, version: Version) -> bool {
        let is_known = self.discovery.local_values.complete.contains_key(&version)
            || self.discovery.older_value.as_ref().is_some_and(|older| older.version() == version);
        let holder = self.context.sessions.iter().find(|(_, session)| {
            session.report.as_ref().is_some_and(|report| report.value_version == version)
                && !self.discovery.is_foreign(session)
        });
        let Some((&connection, _)) = holder.filter(|_| !is_known) else { return false };
        self.discovery.send_probe_with(&mut self.context, connection, true);
        true
    }

    fn iter_value_versions(&self) -> impl Iterator<Item = (Member, Version)> {
        let sessions = self.context.sessions.values();
        sessions
            .filter_map(|session| Some((self.discovery.get_member(session)?, session.report.as_ref()?.value_version)))
    }

    /// Returns the newest version below that of `value` that a connected device or a local copy has.
    fn find_older_version(&self, value: &RegisterValue) -> Result<Version, AdministrationError> {
        let versions = self.iter_value_versions().map(|(_, reported)| reported);
        versions
            .chain(self.discovery.iter_retained_values(&self.context).map(|retained| retained.version()))
            .filter(|&reported| Version::default() < reported && reported < value.version())
            .chain(self.iter_older_local_values(value).map(|local| local.version()))
            .max()
            .ok_or(AdministrationError::NoManifest)
    }

    /// Starts an election in which the members that `order` excludes are not waited for.
    pub fn force_recovery(&mut self, order: impl Into<OrderWithRevocations>) -> Result<(), AdministrationError> {
        let OrderWithRevocations { order, revocations, rekey_orders } = order.into();
        if !order.is_signed_by(&self.context.config.site.fleet_key) {
            return Err(AdministrationError::InvalidOrderSignature);
        }
        let request = &order.request;
        if let Some(lost_attachments) = self.check_blocked()? {
            // An order that excludes members could cut saved writes, and a stripe that it omits would block the restore.
            if request.is_rollback
                || !request.excluded.is_empty()
                || !lost_attachments.hashes.is_subset(&request.lost_stripes.hashes)
            {
                return Err(AdministrationError::OtherLosses);
            }
        }
        if request.candidate != self.context.candidate
            || Some(request.genesis) != self.discovery.genesis()
            || request.generation <= self.discovery.epochs.highest.generation
        {
            return Err(AdministrationError::OutdatedOrder);
        }
        let label = get_branch_label(request.get_branch());
        let values = self.discovery.branch_values.values().map(AsRef::as_ref).chain(self.get_newest_value());
        if values.flat_map(RegisterValue::iter_known_branches).any(|known| get_branch_label(known) == label) {
            return Err(AdministrationError::UsedBranch);
        }
        for revocation in &revocations {
            revocation.verify(&self.context.config.site)?;
            if revocation.key == self.context.config.signing_key.public_key() {
                return Err(AdministrationError::RevokedByOrder);
            }
        }
        rekey_orders.iter().try_for_each(|order| self.context.config.keyring.check_order(order))?;
        self.context.config.keyring.open_orders(&rekey_orders);
        revocations.into_iter().for_each(|revocation| _ = self.ordered_revocations.insert(revocation));
        if let Some(base) = self.discovery.find_later_seed_value().filter(|local| local.summary.version == request.base)
        {
            self.discovery.add_binding_value(base.clone());
        }
        self.end_leadership();
        (self.recovery_order, self.order_refused_since) = (Some(order), None);
        self.election = Election::start_pre_vote(self.context.now, &mut self.discovery, false);
        Ok(())
    }

    /// An order is obsolete once a value of its generation exists, a device has moved on to a later generation or
    /// to another branch in the same one, or the voters have followed another server for [`ORDER_REFUSAL_TIMEOUT`].
    pub(super) fn remove_obsolete_order(&mut self) {
        let generation = self.get_newest_value().map_or(0, |value| value.version().epoch.generation);
        let is_usable = |request: &RecoveryRequest| {
            let next_epoch = self.discovery.epochs.highest.find_successor(request.get_branch());
            request.generation > generation && next_epoch.is_some_and(|next| next.generation <= request.generation)
        };
        let (now, is_refused) = (self.context.now, self.election.is_standby() && self.fault.is_none());
        self.order_refused_since = is_refused.then(|| self.order_refused_since.unwrap_or(now));
        let is_expired = self.order_refused_since.is_some_and(|since| now - since >= ORDER_REFUSAL_TIMEOUT);
        self.recovery_order.take_if(|order| is_expired || !is_usable(&order.request));
    }

    pub(super) fn get_newest_value(&self) -> Option<&RegisterValue> {
        self.leadership
            .as_ref()
            .map(|leadership| leadership.value())
            .or(self.discovery.value.as_ref())
            .map(AsRef::as_ref)
    }

    pub(super) fn list_connected_members(&self) -> BTreeSet<Member> {
        self.context.sessions.values().filter_map(|session| self.discovery.get_member(session)).collect()
    }

    /// Returns the blocked attachments if the server is serving, and fails if it has none.
    fn check_blocked(&self) -> Result<Option<LostStripes>, AdministrationError> {
        if self.get_state() != crate::ServerState::Serving {
            return Ok(None);
        }
        let lost = self.context.archive.list_blocked_attachments(&self.context.presence);
        if lost.hashes.is_empty() { Err(AdministrationError::NotBlocked) } else { Ok(Some(lost)) }
    }
}
