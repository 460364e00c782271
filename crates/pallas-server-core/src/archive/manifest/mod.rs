//! The manifest: the segments of the sealed history, their stripes, and the holders of each.
//!
//! It is stored as a tree of stripes. The register names the root; the root names one page for each segment, and the
//! presence statistics; a page names the stripes of its segment, those of a large one through subpages. A seal therefore
//! writes one page and the root, and a repair the subpages that it has changed too.

mod digests;
mod page;
mod pagination;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::{DecodeError, Format};
use pallas_wire::status::archive::RestorePolicy;
use pallas_wire::stripe::{FragmentId, FragmentLocation, HolderId, Stripe};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

pub use self::digests::HolderDigests;
pub use self::page::Page;
pub(super) use self::pagination::Pagination;
use super::config::ArchiveConfig;
use super::effect::SegmentListing;

/// A [`RootRecord`] and a [`RestorePolicy`], from level 5.
const ROOT_FORMAT: Format = Format::new("manifest root", 2);
/// Only the [`RootRecord`]. It is written for the default policy.
const PLAIN_ROOT_FORMAT: Format = Format::new("manifest root", 1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub positions: RangeInclusive<WritePosition>,
    pub raw_bytes: u64,
    /// Whether a forced recovery has given up entries at some of the positions.
    pub has_gaps: bool,
    /// `None` while the page has to be written.
    pub(super) page: Option<Hash>,
    /// Stored in the page. While that has to be written, they are those of the previous one.
    #[serde(skip)]
    pub(super) subpages: Vec<Hash>,
    /// Stored in the page and the subpages.
    #[serde(skip)]
    pub stripes: Vec<Hash>,
    /// How many of `stripes`, at their end, each hold one chunk of an attachment.
    #[serde(skip)]
    pub attachment_count: usize,
    /// The attachments of a staged segment that its inputs lack. Only the stripes of 0.1 have attachments within blocks.
    #[serde(skip)]
    pub(super) new_attachments: Vec<Hash>,
    /// Whether a staged segment removes erased values from its one input.
    #[serde(skip)]
    pub(super) is_erasure: bool,
}

impl Segment {
    /// Returns a segment whose page has to be written.
    pub(super) fn new(
        positions: RangeInclusive<WritePosition>,
        raw_bytes: u64,
        stripes: Vec<Hash>,
        attachment_count: usize,
    ) -> Self {
        let (has_gaps, page, subpages, new_attachments, is_erasure) = Default::default();
        Self { positions, raw_bytes, has_gaps, page, subpages, stripes, attachment_count, new_attachments, is_erasure }
    }

    /// Returns the other stripes, and those of attachments.
    pub fn split_stripes(&self) -> (&[Hash], &[Hash]) {
        self.stripes.split_at(self.stripes.len().saturating_sub(self.attachment_count))
    }

    /// Iterates over the stripes but the attachments that merges take over.
    fn iter_built_stripes(&self) -> impl Iterator<Item = &Hash> {
        self.split_stripes().0.iter().chain(&self.new_attachments)
    }

    /// Iterates over the subpages and the page.
    pub(super) fn iter_pages(&self) -> impl DoubleEndedIterator<Item = Hash> {
        self.subpages.iter().copied().chain(self.page)
    }

    /// Iterates over the stripes and the pages.
    pub(super) fn iter_hashes(&self) -> impl DoubleEndedIterator<Item = Hash> {
        self.stripes.iter().copied().chain(self.iter_pages())
    }

    /// Removes the stripes and the subpages with `hashes`.
    pub(super) fn remove_stripes(&mut self, hashes: &BTreeSet<Hash>) {
        self.attachment_count = self.split_stripes().1.iter().filter(|hash| !hashes.contains(hash)).count();
        for listed in [&mut self.stripes, &mut self.subpages, &mut self.new_attachments] {
            if listed.extract_if(.., |hash| hashes.contains(hash)).count() > 0 {
                self.page = None;
            }
        }
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.positions.contains(other.positions.start())
    }
}

#[derive(Serialize, Deserialize)]
struct RootRecord {
    segments: Vec<Segment>,
    presence_page: Option<Hash>,
    /// The stripes that the other fields name, and the pages of staged segments.
    pages: Vec<Arc<Stripe>>,
}

/// A page that has been read or written, with the sizes of the stripes that it lists itself.
#[derive(Clone, Debug)]
struct LoadedPage {
    page: Arc<Page>,
    record_bytes: u64,
    /// The part of `record_bytes` in stripes with outlines.
    outlined_bytes: u64,
    attachment_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// The sealed history, oldest first.
    pub segments: Vec<Segment>,
    /// Results of merges that replace their inputs once they are placed as widely. A new epoch abandons them.
    pub staged_segments: Vec<Segment>,
    pub restore_policy: RestorePolicy,
    pub(super) presence_page: Option<Hash>,
    pub(super) root: Option<Hash>,
    /// Every listed stripe (rule D2), those of the manifest included.
    stripes: BTreeMap<Hash, Arc<Stripe>>,
    pages: BTreeMap<Hash, LoadedPage>,
    listed_bytes_by_holder: BTreeMap<HolderId, u64>,
}

impl Manifest {
    /// Decodes the root. The segments have no stripes until [`Self::load_page`] has been called for their pages.
    pub fn decode_root(root: Arc<Stripe>, payload: &[u8]) -> Result<Self, DecodeError> {
        let (RootRecord { segments, presence_page, pages }, restore_policy) =
            if ROOT_FORMAT.split_version(payload)?.0 == ROOT_FORMAT.version {
                ROOT_FORMAT.decode(payload)?
            } else {
                (PLAIN_ROOT_FORMAT.decode(payload)?, RestorePolicy::default())
            };
        let mut manifest = Self { segments, restore_policy, presence_page, root: Some(root.hash()), ..Self::default() };
        pages.into_iter().chain([root]).for_each(|stripe| manifest.insert_stripe(stripe));
        Ok(manifest)
    }

    /// Adds the stripes that the page `hash` names. The subpages of a segment follow its page, in any order.
    pub fn load_page(&mut self, hash: Hash, payload: &[u8]) -> Result<Arc<Page>, DecodeError> {
        let page = Page::decode(payload)?;
        for segment in &mut self.segments {
            if segment.page == Some(hash) {
                segment.subpages = iter_hashes(page.iter_subpages()).collect();
                segment.stripes = iter_hashes(page.iter_stripes()).collect();
                segment.attachment_count = page.attachments.len();
            } else if let Some(index) = segment.subpages.iter().position(|&subpage| subpage == hash) {
                let later_pages = segment.subpages[index..].iter().filter_map(|hash| self.pages.get(hash));
                let later = FxHashSet::from_iter(iter_hashes(later_pages.flat_map(|later| &later.page.records)));
                let offset = segment.split_stripes().0.partition_point(|hash| !later.contains(hash));
                segment.stripes.splice(offset..offset, iter_hashes(&page.records));
                segment.stripes.extend(iter_hashes(&page.attachments));
                segment.attachment_count += page.attachments.len();
            }
        }
        page.iter_stripes().chain(page.iter_subpages()).for_each(|stripe| self.insert_stripe(stripe.clone()));
        self.insert_page(hash, page);
        Ok(self.pages[&hash].page.clone())
    }

    /// Loads every page and subpage whose payload `read_payload` returns, and returns the hashes of the others.
    pub fn load_pages(&mut self, read_payload: impl Fn(Hash) -> Option<Vec<u8>>) -> BTreeSet<Hash> {
        let page_hashes = Vec::from_iter(self.segments.iter().filter_map(|segment| segment.page));
        let mut load_page = |hash| self.load_page(hash, &read_payload(hash)?).ok();
        let mut unreadable = BTreeSet::new();
        for hash in page_hashes {
            let Some(page) = load_page(hash) else {
                unreadable.insert(hash);
                continue;
            };
            unreadable.extend(iter_hashes(page.iter_subpages()).filter(|&subpage| load_page(subpage).is_none()));
        }
        unreadable
    }

    fn insert_page(&mut self, hash: Hash, page: Page) {
        let (record_bytes, attachment_bytes) = (sum_sizes(&page.records), sum_sizes(&page.attachments));
        let outlined_bytes = sum_sizes(page.records.iter().filter(|stripe| stripe.has_outline()));
        self.pages.insert(hash, LoadedPage { page: Arc::new(page), record_bytes, outlined_bytes, attachment_bytes });
    }

    /// Returns the page or subpage `hash` as it is stored, if it is loaded.
    pub fn get_page(&self, hash: Hash) -> Option<&Page> {
        self.pages.get(&hash).map(|loaded| loaded.page.as_ref())
    }

    pub(super) fn encode_root(&self) -> Vec<u8> {
        let record = RootRecord {
            segments: self.segments.clone(),
            presence_page: self.presence_page,
            pages: self.iter_root_pages().cloned().collect(),
        };
        if self.restore_policy == RestorePolicy::default() {
            return PLAIN_ROOT_FORMAT.encode(&record);
        }
        ROOT_FORMAT.encode(&(record, self.restore_policy))
    }

    /// Returns the number of leading bytes that distinguish `hash` from every other listed stripe.
    pub(super) fn measure_unique_prefix(&self, hash: Hash) -> usize {
        let neighbors = [
            self.stripes.range(..hash).next_back(),
            self.stripes.range((Bound::Excluded(hash), Bound::Unbounded)).next(),
        ];
        let count_shared_bytes =
            |other: &Hash| other.0.iter().zip(&hash.0).take_while(|(left, right)| left == right).count();
        1 + neighbors.into_iter().flatten().map(|(other, _)| count_shared_bytes(other)).max().unwrap_or(0)
    }

    /// Returns the size of the deferrable stripes whose pages have no digests.
    pub(super) fn sum_undigested_bytes(&self) -> u64 {
        let pages = self.segments.iter().flat_map(Segment::iter_pages).filter_map(|hash| self.pages.get(&hash));
        let undigested = pages.filter(|loaded| loaded.page.digests.is_none());
        undigested.map(|loaded| loaded.outlined_bytes + loaded.attachment_bytes).sum()
    }

    pub fn get_stripe(&self, hash: Hash) -> Option<&Arc<Stripe>> {
        self.stripes.get(&hash)
    }

    pub fn iter_stripes(&self) -> impl ExactSizeIterator<Item = &Arc<Stripe>> {
        self.stripes.values()
    }

    pub(super) fn iter_stripes_from(&self, start: Hash) -> impl Iterator<Item = &Arc<Stripe>> {
        self.stripes.range(start..).map(|(_, stripe)| stripe)
    }

    /// Iterates over the stripes from the hash after `previous`, and then over the others.
    pub(super) fn iter_stripes_after(&self, previous: Hash) -> impl Iterator<Item = &Arc<Stripe>> {
        let later = self.stripes.range((Bound::Excluded(previous), Bound::Unbounded));
        later.chain(self.stripes.range(..=previous)).map(|(_, stripe)| stripe)
    }

    /// Iterates over the pages and subpages of all segments, and the page of the presence statistics.
    pub fn iter_pages(&self) -> impl Iterator<Item = &Arc<Stripe>> {
        let hashes = self.iter_all_segments().flat_map(Segment::iter_pages).chain(self.presence_page);
        hashes.filter_map(|hash| self.get_stripe(hash))
    }

    /// Iterates over those of [`Self::iter_pages`] that the root names.
    pub(super) fn iter_root_pages(&self) -> impl Iterator<Item = &Arc<Stripe>> {
        let hashes = self.iter_all_segments().filter_map(|segment| segment.page).chain(self.presence_page);
        hashes.filter_map(|hash| self.get_stripe(hash))
    }

    /// Iterates over the root and the page of the presence statistics.
    pub(super) fn iter_root_hashes(&self) -> impl Iterator<Item = Hash> {
        self.root.into_iter().chain(self.presence_page)
    }

    /// Lists the stripes of `input` that `result` replaces. Attachments count only if `result` is a rewrite with new ones,
    /// because a merge takes them over, and an erasure needs no replacement for those that it removes.
    pub(super) fn list_replaced_stripes(&self, input: &Segment, result: &Segment) -> Vec<&Arc<Stripe>> {
        let (records, attachments) = input.split_stripes();
        let has_new_attachments = input.positions == result.positions && {
            let listed = FxHashSet::from_iter(attachments);
            result.split_stripes().1.iter().any(|hash| !listed.contains(hash))
        };
        let (candidates, kept) =
            (if has_new_attachments { &input.stripes } else { records }, FxHashSet::from_iter(&result.stripes));
        candidates.iter().filter(|hash| !kept.contains(hash)).filter_map(|&hash| self.get_stripe(hash)).collect()
    }

    pub fn iter_segment_stripes<'a>(&'a self, segment: &'a Segment) -> impl Iterator<Item = &'a Arc<Stripe>> {
        segment.stripes.iter().filter_map(|&hash| self.get_stripe(hash))
    }

    /// Iterates over the stripes of `segment` that a merge has built, or would replace.
    pub(super) fn iter_built_stripes<'a>(&'a self, segment: &'a Segment) -> impl Iterator<Item = &'a Arc<Stripe>> {
        segment.iter_built_stripes().filter_map(|&hash| self.get_stripe(hash))
    }

    /// Iterates over the stripes that a restore waits for.
    pub fn iter_required_stripes(&self) -> impl DoubleEndedIterator<Item = &Arc<Stripe>> {
        self.iter_required_hashes().filter_map(|hash| self.get_stripe(hash))
    }

    pub(super) fn iter_required_hashes(&self) -> impl DoubleEndedIterator<Item = Hash> {
        self.segments.iter().flat_map(Segment::iter_hashes).chain(self.root)
    }

    /// Returns the attachments if they are too many to read at once, and otherwise none.
    pub(super) fn list_sliced_attachments(&self, config: &ArchiveConfig) -> Vec<Hash> {
        let segments = self.segments.iter().filter(|_| self.has_sliced_attachments(config));
        Vec::from_iter(segments.map(|segment| segment.split_stripes().1)).concat()
    }

    /// Iterates over the required stripes that [`Self::list_sliced_attachments`] omits.
    pub(super) fn iter_unsliced_stripes(&self, config: &ArchiveConfig) -> impl Iterator<Item = &Arc<Stripe>> + use<'_> {
        let is_sliced = self.has_sliced_attachments(config);
        let hashes = self.segments.iter().flat_map(move |segment| {
            let stripes = if is_sliced { segment.split_stripes().0 } else { &segment.stripes };
            stripes.iter().copied().chain(segment.iter_pages())
        });
        hashes.chain(self.root).filter_map(|hash| self.get_stripe(hash))
    }

    pub(super) fn has_sliced_attachments(&self, config: &ArchiveConfig) -> bool {
        self.segments.iter().map(|segment| segment.attachment_count).sum::<usize>() > config.slice_stripe_count
    }

    /// Omits the attachments that a staged segment shares with its inputs.
    pub(super) fn list_staged_stripes(&self) -> BTreeSet<&Hash> {
        self.staged_segments.iter().flat_map(Segment::iter_built_stripes).collect()
    }

    pub(super) fn iter_all_segments(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().chain(&self.staged_segments)
    }

    pub(super) fn iter_all_segments_mut(&mut self) -> impl Iterator<Item = &mut Segment> {
        self.segments.iter_mut().chain(&mut self.staged_segments)
    }

    pub fn is_listed(&self, holder: HolderId, id: FragmentId) -> bool {
        self.get_stripe(id.stripe).is_some_and(|stripe| {
            stripe.data_count == id.data_count
                && stripe.locations.contains(&FragmentLocation { holder, index: id.index })
        })
    }

    pub fn get_listed_bytes(&self, holder: HolderId) -> u64 {
        self.listed_bytes_by_holder.get(&holder).copied().unwrap_or(0)
    }

    pub fn sum_metadata_bytes(&self) -> u64 {
        let root = self.root.and_then(|hash| self.get_stripe(hash));
        sum_sizes(self.iter_pages().chain(root))
    }

    /// Returns the size of `segments` before erasure coding.
    pub fn sum_stored_bytes(&self, segments: &[Segment]) -> u64 {
        segments
            .iter()
            .map(|segment| self.sum_segment_bytes(segment))
            .map(|(records, attachments)| records + attachments)
            .sum()
    }

    /// Returns the part of [`Self::sum_stored_bytes`] that is in stripes of attachments.
    pub fn sum_attachment_bytes(&self, segments: &[Segment]) -> u64 {
        segments.iter().map(|segment| self.sum_segment_bytes(segment).1).sum()
    }

    /// Returns the size of the other stripes of `segment`, and that of its attachments.
    fn sum_segment_bytes(&self, segment: &Segment) -> (u64, u64) {
        if segment.page.is_none() {
            let sum_bytes = |hashes: &[Hash]| sum_sizes(hashes.iter().filter_map(|&hash| self.get_stripe(hash)));
            return (sum_bytes(segment.split_stripes().0), sum_bytes(segment.split_stripes().1));
        }
        let pages = segment.iter_pages().filter_map(|hash| self.pages.get(&hash));
        pages.fold((0, 0), |sums, page| (sums.0 + page.record_bytes, sums.1 + page.attachment_bytes))
    }

    pub(super) fn list_segments(&self) -> Vec<SegmentListing> {
        let create_listing = |segment: &Segment| SegmentListing {
            last_position: *segment.positions.end(),
            stripes: segment.stripes.clone(),
            has_gaps: segment.has_gaps,
        };
        self.segments.iter().map(create_listing).collect()
    }

    /// Adds `stripe`, or replaces the one with its hash.
    pub(super) fn insert_stripe(&mut self, stripe: Arc<Stripe>) {
        self.remove_stripe(stripe.hash());
        let fragment_size = stripe.fragment_size();
        for location in &stripe.locations {
            *self.listed_bytes_by_holder.entry(location.holder).or_default() += fragment_size;
        }
        self.stripes.insert(stripe.hash(), stripe);
    }

    /// Has the page written again of each segment that lists one of `hashes` as a stripe or a subpage.
    pub(super) fn invalidate_pages(&mut self, hashes: &FxHashSet<Hash>) {
        for segment in self.iter_all_segments_mut().filter(|_| !hashes.is_empty()) {
            if segment.stripes.iter().chain(&segment.subpages).any(|hash| hashes.contains(hash)) {
                segment.page = None;
            }
        }
    }

    /// Iterates over the stripes that `other` does not list, or may list with other locations.
    pub(super) fn iter_changed_stripes<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Arc<Stripe>> {
        let mut others = other.stripes.iter().peekable();
        let changed = self.stripes.iter().filter(move |&(hash, stripe)| {
            while others.next_if(|&(other_hash, _)| other_hash < hash).is_some() {}
            !others.peek().is_some_and(|&(_, other)| Arc::ptr_eq(other, stripe))
        });
        changed.map(|(_, stripe)| stripe)
    }

    /// Removes the stripes that are not reachable from the root.
    pub(super) fn remove_unreachable_stripes(&mut self) {
        let mut reachable = FxHashSet::with_capacity_and_hasher(self.stripes.len(), Default::default());
        reachable
            .extend(self.iter_all_segments().flat_map(Segment::iter_hashes).chain(self.presence_page).chain(self.root));
        self.pages.retain(|hash, _| reachable.contains(hash));
        let unreachable: Vec<Hash> = self.stripes.keys().filter(|hash| !reachable.contains(hash)).copied().collect();
        unreachable.into_iter().for_each(|hash| self.remove_stripe(hash));
        self.listed_bytes_by_holder.retain(|_, bytes| *bytes > 0);
    }

    fn remove_stripe(&mut self, hash: Hash) {
        let Some(stripe) = self.stripes.remove(&hash) else { return };
        let fragment_size = stripe.fragment_size();
        for location in &stripe.locations {
            self.listed_bytes_by_holder.entry(location.holder).and_modify(|bytes| *bytes -= fragment_size);
        }
    }
}

fn iter_hashes<'a>(stripes: impl IntoIterator<Item = &'a Arc<Stripe>>) -> impl Iterator<Item = Hash> {
    stripes.into_iter().map(|stripe| stripe.hash())
}

fn sum_sizes<'a>(stripes: impl IntoIterator<Item = &'a Arc<Stripe>>) -> u64 {
    stripes.into_iter().map(|stripe| u64::from(stripe.content.size)).sum()
}
