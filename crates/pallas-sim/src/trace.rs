//! One-line descriptions of messages and effects.

use std::fmt::{Debug, Display, Formatter, Result};

use pallas_wire::acceptor_message::{AcceptorRequest, AcceptorResponse, TailFragment};
use pallas_wire::client_message::ClientRequest;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::ids::Epoch;
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::register::{ExtentId, RegisterValue, Version};

const MAX_DEBUG_CHARACTERS: usize = 300;

/// Displays the essentials of a protocol value.
pub(crate) struct Summary<'a, T>(pub &'a T);

/// Displays the start of a value's `Debug` form.
pub(super) struct Abbreviated<'a, T>(pub &'a T);

impl<T: Debug> Display for Abbreviated<'_, T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let text = format!("{:?}", self.0);
        write!(formatter, "{:.MAX_DEBUG_CHARACTERS$}", text.split(", ciphertext").next().unwrap_or_default())
    }
}

impl Display for Summary<'_, Epoch> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        match *self.0 {
            Epoch { generation: 0, number } => write!(formatter, "e{number}"),
            Epoch { generation, number } => write!(formatter, "g{generation}e{number}"),
        }
    }
}

impl Display for Summary<'_, Version> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(formatter, "{}.{}", Summary(&self.0.epoch), self.0.counter)
    }
}

impl Display for Summary<'_, ExtentId> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(formatter, "extent {}/{}", Summary(&self.0.epoch), self.0.counter)
    }
}

impl Display for Summary<'_, RegisterValue> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let sealed = self.0.archive.sealed;
        write!(
            formatter,
            "{} sealed at batch {} write {}",
            Summary(&self.0.version()),
            sealed.batch.0,
            sealed.write.0
        )?;
        for voters in &self.0.membership.voter_sets {
            write!(formatter, ", voters [{}]", Vec::from_iter(voters.values().cloned()).join(" "))?;
        }
        for extent in &self.0.extents {
            let end = extent.end.map(|end| end.batch.0.to_string()).unwrap_or_default();
            write!(
                formatter,
                ", {} {}..{end} [{}]",
                Summary(&extent.id),
                extent.start.0,
                extent.member_names.join(" ")
            )?;
        }
        Ok(())
    }
}

fn list_positions(fragments: &[TailFragment]) -> Vec<u64> {
    fragments.iter().map(|fragment| fragment.position.0).collect()
}

impl Display for Summary<'_, ServerMessage> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let (epoch, body) = match self.0 {
            ServerMessage::Probe(probe) => return write!(formatter, "Probe round {}", probe.round),
            ServerMessage::Fenced { epoch, body } => (epoch, body),
            other => return Abbreviated(other).fmt(formatter),
        };
        write!(formatter, "{} ", Summary(epoch))?;
        match body {
            ServerBody::Acceptor(AcceptorRequest::Certify(Some(certificate))) => {
                write!(formatter, "Certify adopted {}", Summary(&certificate.membership.version))
            }
            ServerBody::Acceptor(AcceptorRequest::Accept(value)) => write!(formatter, "Accept {}", Summary(&**value)),
            ServerBody::Acceptor(AcceptorRequest::AcceptAndRetain(value)) => {
                write!(formatter, "AcceptAndRetain {}", Summary(&**value))
            }
            ServerBody::Acceptor(AcceptorRequest::UpdateMembership(membership)) => {
                write!(formatter, "UpdateMembership {}", Summary(&membership.version))
            }
            ServerBody::Acceptor(AcceptorRequest::Append { extent, round, fragments, .. }) => {
                write!(formatter, "Append {} round {round} {:?}", Summary(extent), list_positions(fragments))
            }
            ServerBody::Holder(HolderRequest::Store { id, stamp, data }) => {
                write!(formatter, "Store {id:?} placement {} ({} bytes)", stamp.placement, data.len())
            }
            ServerBody::Acceptor(request) => Abbreviated(request).fmt(formatter),
            ServerBody::Holder(request) => Abbreviated(request).fmt(formatter),
            ServerBody::Client(reply) => Abbreviated(reply).fmt(formatter),
        }
    }
}

impl Display for Summary<'_, DeviceMessage> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let (epoch, body) = match self.0 {
            DeviceMessage::Report(report) => {
                let (highest, certified) = (Summary(&report.epochs.highest), Summary(&report.epochs.certified));
                let (value, membership) = (Summary(&report.value_version), Summary(&report.membership_version));
                let verdict = if report.is_pre_vote_granted { "granted" } else { "refused" };
                write!(formatter, "Report round {} {verdict}, highest {highest}, ", report.round)?;
                return write!(formatter, "certified {certified}, value {value}, membership {membership}");
            }
            DeviceMessage::Refusal(refusal) => return write!(formatter, "Refusal: {refusal}"),
            DeviceMessage::Fenced { epoch, body } => (epoch, body),
            other => return Abbreviated(other).fmt(formatter),
        };
        write!(formatter, "{} ", Summary(epoch))?;
        match body {
            DeviceBody::Acceptor(AcceptorResponse::Promised(promise)) => {
                write!(formatter, "Promised with value {}", Summary(&promise.value_version))
            }
            DeviceBody::Acceptor(AcceptorResponse::Accepted(version)) => {
                write!(formatter, "Accepted {}", Summary(version))
            }
            DeviceBody::Acceptor(AcceptorResponse::Appended { extent, round, positions }) => {
                let positions = Vec::from_iter(positions.iter().map(|position| position.0));
                write!(formatter, "Appended {} round {round} {positions:?}", Summary(extent))
            }
            DeviceBody::Acceptor(AcceptorResponse::TailFragments { extent, fragments, unreadable, .. }) => {
                write!(
                    formatter,
                    "TailFragments {} {:?}, unreadable {unreadable:?}",
                    Summary(extent),
                    list_positions(fragments)
                )
            }
            DeviceBody::Holder(HolderResponse::Data { request_id, data: Some(data) }) => {
                write!(formatter, "Data for request {request_id} ({} bytes)", data.len())
            }
            DeviceBody::Client(
                request @ (ClientRequest::Offer { .. }
                | ClientRequest::Turn { .. }
                | ClientRequest::BlockTurn { .. }
                | ClientRequest::LegacyOffer { .. }
                | ClientRequest::LegacyTurn { .. }),
            ) => {
                formatter.write_str("Offer")?;
                request
                    .list_writes()
                    .iter()
                    .try_for_each(|write| write!(formatter, " {:?}-{}", write.id.producer, write.id.sequence))
            }
            DeviceBody::Acceptor(response) => Abbreviated(response).fmt(formatter),
            DeviceBody::Holder(response) => Abbreviated(response).fmt(formatter),
            DeviceBody::Client(request) => Abbreviated(request).fmt(formatter),
        }
    }
}
