//! The phases of a server's work, as its effects show them.

use pallas_server_core::archive::{ArchiveEffect, Work};
use pallas_server_core::{Effect, StoreEffect};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::client_message::ClientReply;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::message::{ServerBody, ServerMessage};
use pallas_wire::register::RegisterValue;

/// A phase in which the simulator can end a server, between any two of its effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Phase {
    Genesis,
    PreVote,
    Claim,
    Certification,
    TailListing,
    TailFetch,
    TailRewrite,
    RestorePointCommit,
    StripePull,
    StripeIngestion,
    TailReplay,
    BatchAppend,
    BatchApplication,
    ContentTurn,
    ContentBuild,
    ContentReport,
    ContentRead,
    SealBuild,
    MergeBuild,
    StripePlacement,
    ManifestBuild,
    ManifestCommit,
    SegmentInstallation,
    TailDeletion,
    FragmentDeletion,
    Audit,
    EnsembleCommit,
    JointVoterCommit,
    FinalVoterCommit,
    RevocationCommit,
}

impl Phase {
    pub(super) fn classify_effect(effect: &Effect, committed: Option<&RegisterValue>) -> Option<Self> {
        Some(match effect {
            Effect::StoreGenesis(_) => Self::Genesis,
            Effect::AppendBatch { .. } => Self::BatchAppend,
            Effect::Store { effect: StoreEffect::RestoreTail { .. }, .. } => Self::TailReplay,
            Effect::Store { effect: StoreEffect::Apply { .. }, .. } => Self::BatchApplication,
            Effect::Archive(ArchiveEffect::Run { work, .. }) => match work {
                Work::IngestStripe(_) => Self::StripeIngestion,
                Work::InstallSegments(_) | Work::InstallPartialSegments(_) => Self::SegmentInstallation,
                Work::BuildSegment { positions, .. } if *positions.end() > committed?.archive.sealed.write => {
                    Self::SealBuild
                }
                Work::BuildSegment { .. } | Work::MergeKeyRange { .. } | Work::ReencryptSegment(_) => Self::MergeBuild,
                Work::BuildContent { .. } => Self::ContentBuild,
                Work::ReadContent(_) => Self::ContentRead,
                Work::BuildMetadata(_) => Self::ManifestBuild,
                _ => return None,
            },
            Effect::Send { message: ServerMessage::Probe(_), .. } => Self::PreVote,
            Effect::Send { message: ServerMessage::Fenced { epoch, body }, .. } => match body {
                ServerBody::Acceptor(request) => match request {
                    AcceptorRequest::Claim { .. } => Self::Claim,
                    AcceptorRequest::Certify(_) | AcceptorRequest::CertifyAbridged(_) => Self::Certification,
                    AcceptorRequest::ListTail(_) => Self::TailListing,
                    AcceptorRequest::FetchTail { .. } => Self::TailFetch,
                    AcceptorRequest::Append { .. } if committed?.version().epoch < *epoch => Self::TailRewrite,
                    AcceptorRequest::TrimTail(_) => Self::TailDeletion,
                    AcceptorRequest::Accept(value) | AcceptorRequest::AcceptAndRetain(value) => {
                        Self::classify_proposal(value, committed?)
                    }
                    _ => return None,
                },
                ServerBody::Client(ClientReply::ContentTurnGranted { .. }) => Self::ContentTurn,
                ServerBody::Client(ClientReply::ContentPlaced(_)) => Self::ContentReport,
                ServerBody::Holder(HolderRequest::Read { .. }) => Self::StripePull,
                ServerBody::Holder(HolderRequest::Store { .. }) => Self::StripePlacement,
                ServerBody::Holder(HolderRequest::Delete { .. }) => Self::FragmentDeletion,
                ServerBody::Holder(HolderRequest::List { .. }) => Self::Audit,
                _ => return None,
            },
            _ => return None,
        })
    }

    fn classify_proposal(value: &RegisterValue, committed: &RegisterValue) -> Self {
        let get_open_extent = |value: &RegisterValue| value.extents.last().map(|extent| extent.id);
        if value.version().counter == 1 {
            Self::RestorePointCommit
        } else if value.membership.voter_sets.len() > 1 {
            Self::JointVoterCommit
        } else if committed.membership.voter_sets.len() > 1 {
            Self::FinalVoterCommit
        } else if value.membership.revocations != committed.membership.revocations {
            Self::RevocationCommit
        } else if get_open_extent(value) != get_open_extent(committed) {
            Self::EnsembleCommit
        } else {
            Self::ManifestCommit
        }
    }
}
