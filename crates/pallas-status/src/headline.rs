//! Every headline that a page can show. Its text, and what staff should do about it, are in the catalogues.

use std::mem::discriminant;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use strum::{EnumIter, IntoEnumIterator};

use crate::language::Language;

/// Levels sort from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Level {
    Ok,
    Warning,
    Critical,
}

/// Stands for the figure in a headline on the staff card.
const PLACEHOLDER: char = '…';

/// Apps rely on the serialized names, which are the codes and parameters of findings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, EnumIter)]
#[serde(tag = "code", content = "parameters", rename_all = "snake_case")]
pub enum Headline {
    Saving,
    NotSaving,
    SiteFull,
    Importing,
    Rebuilding { percent: u8 },
    DevicesNeeded { count: usize },
    ServerFault,
    ConnectionsRefused,
    Standby,
    Bootstrapping,
    DeviceStorageFailed,
    DeviceBlocked,
    DeviceStalled,
    WaitingForSpace,
    ChangeTooLarge,
    SealFailing,
    UnreadableWrites { count: u64 },
    Ready,
    AtRisk,
    RebuildWouldWait,
    ReadinessUnknown,
    StorageLow,
    BackupFailing,
    BackupMissing,
    BackupStale,
    BackupStopped,
    OffsiteCopyFailing,
    RestoringAttachments,
    RestoringRecords,
    DrillFailed,
    DrillBlocked,
    ForeignDevices,
    RefusedDevices,
    Forked,
    HistoryMissing,
    UnsalvagedCopy,
    KeyMissing,
    RekeyDue,
    SparesLackKey,
    SpareFaulty,
    Rekeying { percent: u8 },
}

/// A headline in English, as signed site reports and the fleet's table have it.
#[derive(Clone, Copy)]
pub(crate) struct Definition {
    pub level: Level,
    pub text: &'static str,
    pub action: &'static str,
}

static ENGLISH_CARD_ROWS: LazyLock<Vec<(Headline, [String; 2])>> = LazyLock::new(|| {
    Headline::iter().map(|headline| (headline, Language::get_english().format_card_row(headline))).collect()
});

impl Headline {
    pub(crate) fn get_level(self) -> Level {
        match self {
            Self::Saving | Self::Standby | Self::Ready | Self::Rekeying { .. } => Level::Ok,
            Self::Importing
            | Self::Rebuilding { .. }
            | Self::Bootstrapping
            | Self::DeviceStalled
            | Self::WaitingForSpace
            | Self::ChangeTooLarge
            | Self::SealFailing
            | Self::UnreadableWrites { .. }
            | Self::AtRisk
            | Self::ReadinessUnknown
            | Self::StorageLow
            | Self::BackupFailing
            | Self::BackupMissing
            | Self::BackupStale
            | Self::BackupStopped
            | Self::OffsiteCopyFailing
            | Self::RestoringAttachments
            | Self::RestoringRecords
            | Self::DrillBlocked
            | Self::ForeignDevices
            | Self::RefusedDevices
            | Self::Forked
            | Self::HistoryMissing
            | Self::UnsalvagedCopy
            | Self::RekeyDue
            | Self::SparesLackKey
            | Self::SpareFaulty => Level::Warning,
            Self::NotSaving
            | Self::SiteFull
            | Self::DevicesNeeded { .. }
            | Self::ServerFault
            | Self::ConnectionsRefused
            | Self::DeviceStorageFailed
            | Self::DeviceBlocked
            | Self::RebuildWouldWait
            | Self::DrillFailed
            | Self::KeyMissing => Level::Critical,
        }
    }

    pub(crate) fn get_definition(self) -> Definition {
        let row = ENGLISH_CARD_ROWS.iter().find(|(other, _)| discriminant(other) == discriminant(&self));
        let (_, [text, action]) = row.expect("each headline has a row");
        Definition { level: self.get_level(), text, action }
    }

    /// Returns the action of each headline in `summary` that calls for one.
    pub fn list_actions(summary: &str) -> Vec<&'static str> {
        let is_shown =
            |headline: Self| headline.get_definition().text.split(PLACEHOLDER).all(|part| summary.contains(part));
        let mut actions = Vec::new();
        for headline in Self::iter().filter(|&headline| is_shown(headline)) {
            let Definition { level, action, .. } = headline.get_definition();
            let has_known_cause = headline == Self::NotSaving && is_shown(Self::SiteFull);
            if level > Level::Ok && !has_known_cause && !actions.contains(&action) {
                actions.push(action);
            }
        }
        actions
    }
}
