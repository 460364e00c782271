//! Every headline that a page can show, with what staff should do about it. docs/staff-card.md prints this table.

use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// Levels sort from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Level {
    Ok,
    Warning,
    Critical,
}

/// Stands for the figure in the text of a headline.
pub(crate) const PLACEHOLDER: char = '…';

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Headline {
    Saving,
    NotSaving,
    SiteFull,
    Importing,
    Rebuilding,
    DevicesNeeded,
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
    UnreadableWrites,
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
    Rekeying,
}

pub(crate) struct Definition {
    pub level: Level,
    pub text: &'static str,
    pub action: &'static str,
}

impl Headline {
    pub(crate) fn get_definition(self) -> Definition {
        use Level::{Critical, Ok, Warning};
        const BRING_DEVICES: &str = "Bring the devices that the status page names, switch them on, and open the app.";
        let (level, text, action) = match self {
            Self::Saving => {
                (Ok, "Work is being saved.", "Nothing. If you used the spare, ask headquarters for a new one.")
            }
            Self::NotSaving => (
                Critical,
                "Work is not being saved.",
                "Check the router, the server's cable and the tablets. If the server is dead, switch on the spare.",
            ),
            Self::SiteFull => (
                Critical,
                "The devices of the site are full.",
                "Add storage: enrol more devices, or free space on those that you have.",
            ),
            Self::Importing => (
                Warning,
                "New work is waiting for an import.",
                "Keep working. Tell the site's administrator if this lasts for hours.",
            ),
            Self::Rebuilding => (Warning, "The server is rebuilding: … done.", "Wait. It usually takes a few minutes."),
            Self::DevicesNeeded => (Critical, "The server needs ….", BRING_DEVICES),
            Self::ServerFault => {
                (Critical, "This server cannot work.", "Switch on another spare, and read the cause to headquarters.")
            }
            Self::ConnectionsRefused => (
                Critical,
                "Devices cannot connect to this server.",
                "Check that the server belongs to this site and has the newest software.",
            ),
            Self::Standby => (Ok, "This server is a spare.", "Nothing. Leave it on."),
            Self::Bootstrapping => (
                Warning,
                "This new site is waiting for its first devices.",
                "Enrol 7 devices, and open the app on each.",
            ),
            Self::DeviceStorageFailed => (
                Critical,
                "This device cannot store work.",
                "Use another device for now. Bring this one to the Wi-Fi, and free some space on it.",
            ),
            Self::DeviceBlocked => (
                Critical,
                "This device is blocked, so its work is not being saved.",
                "Ask the site's administrator for a new invitation.",
            ),
            Self::DeviceStalled => (
                Warning,
                "This device's work is waiting to be saved.",
                "Move it closer to the Wi-Fi, and keep the app open.",
            ),
            Self::WaitingForSpace => (
                Warning,
                "A photo or large change on this device is waiting for space.",
                "Use another device for now, and tell headquarters: the site needs more storage.",
            ),
            Self::ChangeTooLarge => (
                Warning,
                "This change was too large for this device.",
                "Make it smaller, or enter it on a device with more storage.",
            ),
            Self::SealFailing => (
                Warning,
                "The server cannot archive the saved work.",
                "Keep the server and the devices on, and read the cause to headquarters.",
            ),
            Self::UnreadableWrites => {
                (Warning, "This device could not read ….", "Check its latest entries, and enter what is missing again.")
            }
            Self::Ready => (Ok, "If the server died tonight, the site could rebuild.", "Nothing."),
            Self::AtRisk => (
                Warning,
                "The site could rebuild now, but perhaps not tonight.",
                "Do what the status page says, usually: keep more tablets on chargers.",
            ),
            Self::RebuildWouldWait => {
                (Critical, "If the server died now, a rebuild would have to wait.", BRING_DEVICES)
            }
            Self::ReadinessUnknown => {
                (Warning, "It is not known yet whether the site could rebuild.", "Look again in a minute.")
            }
            Self::StorageLow => (
                Warning,
                "The devices are running out of storage.",
                "Tell headquarters: the site needs more devices, or more free space on them.",
            ),
            Self::RestoringAttachments => (
                Warning,
                "Photos and files are still being restored.",
                "Keep working, and keep all phones and tablets on and near the Wi-Fi until this ends.",
            ),
            Self::BackupFailing => {
                (Warning, "The backup is failing.", "Check that the backup disk is plugged in and has space.")
            }
            Self::BackupMissing => {
                (Warning, "The site has no backup.", "Ask the site's administrator to set up backups on a USB disk.")
            }
            Self::BackupStale => {
                (Warning, "The backup is out of date.", "Ask the site's administrator to make a backup.")
            }
            Self::BackupStopped => (
                Warning,
                "Backups stopped when this server took over.",
                "Move the backup disk to this server, and ask the site's administrator to switch backups on.",
            ),
            Self::OffsiteCopyFailing => {
                (Warning, "Headquarters' copy is not being updated.", "Check the internet link, and tell headquarters.")
            }
            Self::DrillFailed => {
                (Critical, "The last rebuild drill failed.", "Keep the server on, and read the cause to headquarters.")
            }
            Self::DrillBlocked => (
                Warning,
                "Too few devices were present for the last rebuild drill.",
                "Keep more tablets on chargers, day and night.",
            ),
            Self::ForeignDevices => (
                Warning,
                "Some devices belong to another history of this site.",
                "Do not reset them. Tell headquarters.",
            ),
            Self::RefusedDevices => (
                Warning,
                "Some devices run an app that is too old. Their work is not being saved.",
                "Update the app on them, and do not reset them.",
            ),
            Self::Forked => (
                Warning,
                "Two groups of devices worked apart after a forced recovery.",
                "Bring all devices to the Wi-Fi, then review the conflicts in the app.",
            ),
            Self::HistoryMissing => (
                Warning,
                "A forced recovery left out part of the history.",
                "If one of the lost devices turns up, switch it on and open the app.",
            ),
            Self::UnsalvagedCopy => (
                Warning,
                "A disk or backup has work that the site lacks.",
                "Keep that disk, and tell headquarters if this lasts.",
            ),
            Self::KeyMissing => {
                (Critical, "This server lacks the site's data key.", "Switch on another spare, and tell headquarters.")
            }
            Self::RekeyDue => (
                Warning,
                "A revoked server can still read the site's new backups.",
                "Tell headquarters: it has to replace the site's data key.",
            ),
            Self::SparesLackKey => (
                Warning,
                "A spare cannot open the site's data key.",
                "Ask headquarters for a new credential for that spare.",
            ),
            Self::Rekeying => {
                (Ok, "The history is moving to a new key: … done.", "Nothing. Leave the server and the devices on.")
            }
        };
        Definition { level, text, action }
    }

    /// Returns the action of each headline in `summary` that calls for one.
    pub fn list_actions(summary: &str) -> Vec<&'static str> {
        let is_shown =
            |headline: Self| headline.get_definition().text.split(PLACEHOLDER).all(|part| summary.contains(part));
        let mut actions = Vec::new();
        for &headline in Self::VARIANTS.iter().filter(|&&headline| is_shown(headline)) {
            let Definition { level, action, .. } = headline.get_definition();
            let has_known_cause = headline == Self::NotSaving && is_shown(Self::SiteFull);
            if level > Level::Ok && !has_known_cause && !actions.contains(&action) {
                actions.push(action);
            }
        }
        actions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staff_card_lists_exactly_the_headlines_and_their_actions() {
        let card = include_str!("../../../docs/staff-card.md");
        let actual = Vec::from_iter(card.lines().filter(|line| line.starts_with("| \"")));
        let definitions = Headline::VARIANTS.iter().map(|headline| headline.get_definition());
        let expected =
            Vec::from_iter(definitions.map(|Definition { text, action, .. }| format!("| \"{text}\" | {action} |")));
        assert!(actual == expected, "expected this table in docs/staff-card.md:\n{}", expected.join("\n"));
    }
}
