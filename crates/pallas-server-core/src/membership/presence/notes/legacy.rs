//! Converts the earlier versions of the presence page.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::versioned::{Migration, migrate};
use serde::de::DeserializeOwned;

use super::{DeviceMarks, PageWithReleases, PresencePage, PresenceSnapshot, SiteNotes};

pub(super) const PAGE_MIGRATIONS: &[Migration<PageWithReleases>] = &[
    migrate_page::<PresenceSnapshot>,
    migrate_page::<(PresenceSnapshot, SiteNotes)>,
    migrate_page::<PageVersion3>,
    migrate_page::<PresencePage>,
];

fn migrate_page<Old: DeserializeOwned + Into<PresencePage>>(
    body: &[u8],
) -> postcard::Result<(PageWithReleases, &[u8])> {
    migrate::<Old, PresencePage>(body).map(|(page, trailing)| ((page, None, BTreeMap::new()), trailing))
}

/// It has no holder ids.
type PageVersion3 = (PresenceSnapshot, SiteNotes, DeviceMarks, BTreeSet<String>);

impl From<PageVersion3> for PresencePage {
    fn from((snapshot, notes, marks, backup_paths): PageVersion3) -> Self {
        Self(snapshot, notes, marks, backup_paths, BTreeMap::new())
    }
}

/// Version 2 has no marks.
impl From<(PresenceSnapshot, SiteNotes)> for PresencePage {
    fn from((snapshot, notes): (PresenceSnapshot, SiteNotes)) -> Self {
        (snapshot, notes, DeviceMarks::default(), BTreeSet::new()).into()
    }
}

/// Version 1 has no notes.
impl From<PresenceSnapshot> for PresencePage {
    fn from(snapshot: PresenceSnapshot) -> Self {
        (snapshot, SiteNotes::default()).into()
    }
}
