//! Divides the stripes of changed segments into pages, and keeps every subpage that has not changed.
//!
//! The stripes of records are cut into runs in their order. Those of attachments stay in the subpage that first listed
//! them, through every merge. See journal/paged-manifest.md.

use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::Stripe;
use rustc_hash::FxHashSet;

use super::{HolderDigests, Manifest, Page, Segment};
use crate::archive::config::ArchiveConfig;

/// A page before it is encoded.
#[derive(Default)]
struct Draft {
    page: Page,
    /// The fragments that `page.digests` has to toggle, in order to cover its deferrable stripes.
    undigested: Vec<Stripe>,
    /// The hash of the listed subpage that has the same stripes, and later that of the written one.
    hash: Option<Hash>,
}

struct SegmentDrafts {
    page: Draft,
    subpages: Vec<Draft>,
}

/// The new pages of the segments without a page, in the order of [`Manifest::iter_all_segments`].
///
/// Its owner calls the methods in the order in which they are defined.
pub(in crate::archive) struct Pagination {
    level: FormatLevel,
    segments: Vec<SegmentDrafts>,
}

impl Pagination {
    /// `manifest` is the result of edits to `committed`.
    pub fn plan(config: &ArchiveConfig, level: FormatLevel, manifest: &Manifest, committed: &Manifest) -> Self {
        let plan_segment = |segment: &Segment| {
            let get_stripes =
                |hashes: &[Hash]| Vec::from_iter(hashes.iter().filter_map(|&hash| manifest.get_stripe(hash)).cloned());
            let (records, attachments) = segment.split_stripes();
            let records = get_stripes(records);
            if level < FormatLevel::V0_5 {
                let page = Page { records, attachments: get_stripes(attachments), ..Page::default() };
                return SegmentDrafts { page: Draft { page, ..Draft::default() }, subpages: Vec::new() };
            }
            let listed_pages = Vec::from_iter(committed.iter_overlapping_pages(segment));
            let groups = group_attachments(config, manifest, attachments, &listed_pages);
            let mut drafts = pack_pages(config, &records, groups, &listed_pages);
            drafts.subpages.iter_mut().for_each(|draft| draft.find_equal_subpage(&listed_pages));
            drafts
        };
        let changed_segments = manifest.iter_all_segments().filter(|segment| segment.page.is_none());
        Self { level, segments: changed_segments.map(plan_segment).collect() }
    }

    /// Returns, for each page whose digests this publication computes, the fragments to toggle.
    ///
    /// A seal may wait for that, so it stops after `max_bytes` of stripes. The other pages get no digests for now.
    pub fn list_undigested_fragments(&mut self, max_bytes: u64, is_local: impl Fn(Hash) -> bool) -> Vec<Vec<Stripe>> {
        let mut drafts = Vec::from_iter(self.iter_undigested_drafts());
        drafts.sort_by_cached_key(|draft| draft.sum_undigested_bytes());
        let mut byte_count = 0;
        for draft in drafts {
            if byte_count < max_bytes && draft.undigested.iter().all(|stripe| is_local(stripe.hash())) {
                byte_count += draft.sum_undigested_bytes();
                draft.hash = None;
            } else {
                RareState::DigestsPostponed.record();
                (draft.page.digests, draft.undigested) = (None, Vec::new());
            }
        }
        self.iter_undigested_drafts().map(|draft| draft.undigested.clone()).collect()
    }

    /// Takes the digests of each list of [`Self::list_undigested_fragments`], or `None` if a stripe was unreadable.
    pub fn apply_digests(&mut self, results: impl Iterator<Item = Option<HolderDigests>>) {
        for (draft, result) in self.iter_undigested_drafts().zip(results) {
            match (&mut draft.page.digests, result) {
                (Some(digests), Some(toggled)) => digests.combine_with(&toggled),
                (digests, _) => *digests = None,
            }
        }
    }

    pub fn encode_new_subpages(&self) -> Vec<Vec<u8>> {
        let subpages = self.segments.iter().flat_map(|drafts| &drafts.subpages);
        subpages.filter(|draft| draft.hash.is_none()).map(|draft| draft.page.encode(self.level)).collect()
    }

    /// Adds the subpages to `manifest`, which must list the stripes of the new ones, whose `hashes` are in order.
    pub fn install_subpages(&mut self, manifest: &mut Manifest, hashes: &[Hash]) {
        let mut hashes = hashes.iter().copied();
        let mut subpages_by_segment = Vec::new();
        for SegmentDrafts { page: Draft { page, .. }, subpages } in &mut self.segments {
            for draft in std::mem::take(subpages) {
                let hash = draft.hash.or_else(|| hashes.next()).expect("each new subpage has been built");
                let stripe = manifest.get_stripe(hash).expect("each subpage is listed").clone();
                if draft.page.records.is_empty() {
                    page.attachment_subpages.push(stripe);
                } else {
                    page.record_subpages.push(stripe);
                    page.subpage_record_count += draft.page.records.len();
                }
                if draft.hash.is_some() {
                    RareState::SubpageKept.record();
                } else {
                    manifest.insert_page(hash, draft.page);
                }
            }
            subpages_by_segment.push(page.iter_subpages().map(|stripe| stripe.hash()).collect());
        }
        let changed_segments = manifest.iter_all_segments_mut().filter(|segment| segment.page.is_none());
        changed_segments.zip(subpages_by_segment).for_each(|(segment, subpages)| segment.subpages = subpages);
    }

    pub fn encode_segment_pages(&self) -> Vec<Vec<u8>> {
        self.segments.iter().map(|drafts| drafts.page.page.encode(self.level)).collect()
    }

    /// Gives each changed segment of `manifest` its page, and takes that many `hashes`.
    pub fn install_segment_pages(self, manifest: &mut Manifest, hashes: &mut impl Iterator<Item = Hash>) {
        let pages = Vec::from_iter(self.segments.into_iter().zip(hashes));
        let changed_segments = manifest.iter_all_segments_mut().filter(|segment| segment.page.is_none());
        changed_segments.zip(&pages).for_each(|(segment, &(_, hash))| segment.page = Some(hash));
        pages.into_iter().for_each(|(drafts, hash)| manifest.insert_page(hash, drafts.page.page));
    }

    fn iter_undigested_drafts(&mut self) -> impl Iterator<Item = &mut Draft> {
        let drafts = self.segments.iter_mut().flat_map(|drafts| drafts.subpages.iter_mut().chain([&mut drafts.page]));
        drafts.filter(|draft| !draft.undigested.is_empty())
    }
}

impl Draft {
    /// If `previous` has digests, only its differences from `page` remain to be digested.
    fn from_page(page: Page, previous: Option<&Page>) -> Self {
        let list_deferrable = |page: &Page| Vec::from_iter(page.iter_deferrable_stripes().cloned());
        let previous = previous.and_then(|page| Some((page.digests.clone()?, list_deferrable(page))));
        let ((digests, digested), deferrable) = (previous.unwrap_or_default(), list_deferrable(&page));
        let subtract = |stripes: &[Arc<Stripe>], others: &[Arc<Stripe>]| {
            Vec::from_iter(stripes.iter().filter_map(|stripe| subtract_fragments(stripe, others)))
        };
        let undigested = if deferrable == digested {
            Vec::new()
        } else {
            [subtract(&digested, &deferrable), subtract(&deferrable, &digested)].concat()
        };
        Self { page: Page { digests: (!deferrable.is_empty()).then_some(digests), ..page }, undigested, hash: None }
    }

    fn from_attachments(attachments: Vec<Arc<Stripe>>, previous: Option<&Page>) -> Self {
        Self::from_page(Page { attachments, ..Page::default() }, previous)
    }

    /// Starts from the digests of the one of `listed_pages` that has the most of the outlined `records`.
    fn from_records(records: &[Arc<Stripe>], listed_pages: &[ListedPage]) -> Self {
        let outlined =
            FxHashSet::from_iter(records.iter().filter(|stripe| stripe.has_outline()).map(|stripe| stripe.hash()));
        // Each shared stripe saves one, and each other has to be removed from the digests.
        let count_saved_stripes = |page: &Page| -> isize {
            let stripes = page.records.iter().filter(|stripe| stripe.has_outline());
            stripes.map(|stripe| if outlined.contains(&stripe.hash()) { 1 } else { -1 }).sum()
        };
        let pages = listed_pages.iter().map(|listed| listed.page).filter(|page| page.digests.is_some());
        let previous = pages.max_by_key(|page| count_saved_stripes(page)).filter(|page| count_saved_stripes(page) > 0);
        Self::from_page(Page { records: records.to_vec(), ..Page::default() }, previous)
    }

    fn append_attachments(&mut self, other: Self) {
        self.page.attachments.extend(other.page.attachments);
        self.page.digests.get_or_insert_default().combine_with(&other.page.digests.unwrap_or_default());
        self.undigested.extend(other.undigested);
    }

    fn find_equal_subpage(&mut self, listed_pages: &[ListedPage]) {
        let is_equal = |listed: &&ListedPage| {
            listed.is_subpage
                && (&listed.page.records, &listed.page.attachments) == (&self.page.records, &self.page.attachments)
        };
        self.hash = listed_pages.iter().find(is_equal).map(|listed| listed.hash);
    }

    fn sum_undigested_bytes(&self) -> u64 {
        self.undigested.iter().map(|stripe| u64::from(stripe.content.size)).sum()
    }
}

/// Returns the fragments of `stripe` that `others` do not list, unless there are none.
fn subtract_fragments(stripe: &Stripe, others: &[Arc<Stripe>]) -> Option<Stripe> {
    let mut difference = stripe.clone();
    if let Some(other) = others.iter().find(|other| other.get_fragment_id(0) == stripe.get_fragment_id(0)) {
        if other.locations == stripe.locations {
            return None;
        }
        difference.locations.retain(|location| !other.locations.contains(location));
    }
    (!difference.locations.is_empty()).then_some(difference)
}

/// A page of the committed manifest.
struct ListedPage<'a> {
    hash: Hash,
    page: &'a Page,
    is_subpage: bool,
}

impl Manifest {
    /// Iterates over the pages that may list stripes of `segment`, its own first.
    fn iter_overlapping_pages<'a>(&'a self, segment: &Segment) -> impl Iterator<Item = ListedPage<'a>> {
        let mut segments =
            Vec::from_iter(self.iter_all_segments().filter(|other| other.contains(segment) || segment.contains(other)));
        segments.sort_by_key(|other| other.positions != segment.positions);
        let hashes =
            segments.into_iter().flat_map(|other| other.iter_pages().map(|hash| (hash, Some(hash) != other.page)));
        hashes.filter_map(|(hash, is_subpage)| Some(ListedPage { hash, page: self.get_page(hash)?, is_subpage }))
    }
}

/// Returns one group of `attachments` for each of `listed_pages` that has some, and then groups of the others.
fn group_attachments(
    config: &ArchiveConfig,
    manifest: &Manifest,
    attachments: &[Hash],
    listed_pages: &[ListedPage],
) -> Vec<Draft> {
    let mut remaining = FxHashSet::from_iter(attachments.iter().copied());
    let mut take_stripes = |hashes: &mut dyn Iterator<Item = Hash>| {
        Vec::from_iter(hashes.filter_map(|hash| manifest.get_stripe(remaining.take(&hash)?)).cloned())
    };
    let mut groups = Vec::new();
    // A page from below level 5 may have any size.
    for ListedPage { page, .. } in
        listed_pages.iter().filter(|listed| listed.page.attachments.len() <= config.max_page_stripes)
    {
        let stripes = take_stripes(&mut page.attachments.iter().map(|stripe| stripe.hash()));
        groups.extend((!stripes.is_empty()).then(|| Draft::from_attachments(stripes, Some(page))));
    }
    let others = take_stripes(&mut attachments.iter().copied());
    groups.extend(others.chunks(config.max_page_stripes).map(|chunk| Draft::from_attachments(chunk.to_vec(), None)));
    groups
}

/// The page of the segment takes the first `records` up to one with an outline, and the attachments that do not fill half
/// of a subpage.
fn pack_pages(
    config: &ArchiveConfig,
    records: &[Arc<Stripe>],
    attachment_groups: Vec<Draft>,
    listed_pages: &[ListedPage],
) -> SegmentDrafts {
    let first_count = records.iter().take(config.max_page_stripes).take_while(|stripe| !stripe.has_outline()).count();
    let (first_records, other_records) = records.split_at(first_count);
    let runs = other_records.chunks(config.max_page_stripes);
    let mut subpages = Vec::from_iter(runs.map(|records| Draft::from_records(records, listed_pages)));
    let is_half_full = |draft: &Draft| 2 * draft.page.attachments.len() >= config.max_page_stripes;
    let mut remainder = Draft::default();
    for group in attachment_groups {
        if is_half_full(&group) {
            subpages.push(group);
            continue;
        }
        remainder.append_attachments(group);
        if is_half_full(&remainder) {
            subpages.push(std::mem::take(&mut remainder));
        }
    }
    remainder.page.records = first_records.to_vec();
    SegmentDrafts { page: remainder, subpages }
}
