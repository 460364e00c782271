//! The manifest: the segments of the sealed history, their stripes, and the holders of each.
//!
//! It is stored as a tree of stripes. The register names the root; the root names one page for each segment, and the
//! presence statistics; a page names the stripes of its segment. A seal therefore writes one page and the root.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::{DecodeError, Format, migrate};
use pallas_wire::stripe::{FragmentId, FragmentLocation, HolderId, Stripe};
use serde::{Deserialize, Serialize};

use super::effect::SegmentListing;

const ROOT_FORMAT: Format = Format::new("manifest root", 1);
const PAGE_FORMAT: Format = Format::new("manifest page", 2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub positions: RangeInclusive<WritePosition>,
    pub raw_bytes: u64,
    /// Whether a forced recovery has given up entries at some of the positions.
    pub has_gaps: bool,
    /// `None` while the page has to be written.
    pub(super) page: Option<Hash>,
    /// Stored in the page.
    #[serde(skip)]
    pub stripes: Vec<Hash>,
    /// How many of `stripes`, at their end, each hold one chunk of an attachment. Stored in the page.
    #[serde(skip)]
    pub attachment_count: usize,
}

impl Segment {
    /// Returns the other stripes, and those of attachments.
    pub fn split_stripes(&self) -> (&[Hash], &[Hash]) {
        self.stripes.split_at(self.stripes.len().saturating_sub(self.attachment_count))
    }

    pub(super) fn remove_stripes(&mut self, hashes: &BTreeSet<Hash>) {
        self.attachment_count = self.split_stripes().1.iter().filter(|hash| !hashes.contains(hash)).count();
        if self.stripes.extract_if(.., |hash| hashes.contains(hash)).count() > 0 {
            self.page = None;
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

#[derive(Serialize, Deserialize)]
struct PageRecord {
    stripes: Vec<Arc<Stripe>>,
    attachment_count: usize,
}

/// Version 1 has only the stripes.
impl From<Vec<Arc<Stripe>>> for PageRecord {
    fn from(stripes: Vec<Arc<Stripe>>) -> Self {
        Self { stripes, attachment_count: 0 }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// The sealed history, oldest first.
    pub segments: Vec<Segment>,
    /// Results of merges that replace their inputs once they are placed as widely. A new epoch abandons them.
    pub staged_segments: Vec<Segment>,
    pub(super) presence_page: Option<Hash>,
    pub(super) root: Option<Hash>,
    /// Every listed stripe (rule D2), those of the manifest included.
    stripes: BTreeMap<Hash, Arc<Stripe>>,
    listed_bytes_by_holder: BTreeMap<HolderId, u64>,
}

impl Manifest {
    /// Decodes the root. The segments have no stripes until [`Self::load_page`] has been called for their pages.
    pub fn decode_root(root: Arc<Stripe>, payload: &[u8]) -> Result<Self, DecodeError> {
        let RootRecord { segments, presence_page, pages } = ROOT_FORMAT.decode(payload)?;
        let mut manifest = Self { segments, presence_page, root: Some(root.hash()), ..Self::default() };
        pages.into_iter().chain([root]).for_each(|stripe| manifest.insert_stripe(stripe));
        Ok(manifest)
    }

    /// Adds the stripes that the page `hash` names, and returns them.
    pub fn load_page(&mut self, hash: Hash, payload: &[u8]) -> Result<Vec<Arc<Stripe>>, DecodeError> {
        let PageRecord { stripes, attachment_count } =
            PAGE_FORMAT.decode_migrating(payload, &[migrate::<Vec<Arc<Stripe>>, _>])?;
        for segment in self.iter_all_segments_mut().filter(|segment| segment.page == Some(hash)) {
            segment.attachment_count = attachment_count;
            segment.stripes = stripes.iter().map(|stripe| stripe.hash()).collect();
        }
        stripes.iter().for_each(|stripe| self.insert_stripe(stripe.clone()));
        Ok(stripes)
    }

    pub(super) fn encode_root(&self) -> Vec<u8> {
        ROOT_FORMAT.encode(&RootRecord {
            segments: self.segments.clone(),

            presence_page: self.presence_page,
            pages: self.iter_pages().cloned().collect(),
        })
    }

    pub(super) fn encode_page(&self, segment: &Segment) -> Vec<u8> {
        PAGE_FORMAT.encode(&PageRecord {
            stripes: self.iter_segment_stripes(segment).cloned().collect(),
            attachment_count: segment.attachment_count,
        })
    }

    pub fn get_stripe(&self, hash: Hash) -> Option<&Arc<Stripe>> {
        self.stripes.get(&hash)
    }

    pub fn iter_stripes(&self) -> impl ExactSizeIterator<Item = &Arc<Stripe>> {
        self.stripes.values()
    }

    /// Iterates over the pages of all segments, and that of the presence statistics.
    pub fn iter_pages(&self) -> impl Iterator<Item = &Arc<Stripe>> {
        let hashes = self.iter_all_segments().filter_map(|segment| segment.page).chain(self.presence_page);
        hashes.filter_map(|hash| self.get_stripe(hash))
    }

    pub fn iter_segment_stripes<'a>(&'a self, segment: &'a Segment) -> impl Iterator<Item = &'a Arc<Stripe>> {
        segment.stripes.iter().filter_map(|&hash| self.get_stripe(hash))
    }

    /// Iterates over the stripes that a restore waits for.
    pub fn iter_required_stripes(&self) -> impl Iterator<Item = &Arc<Stripe>> {
        let hashes = self.segments.iter().flat_map(|segment| segment.stripes.iter().chain(&segment.page));
        hashes.chain(&self.root).filter_map(|&hash| self.get_stripe(hash))
    }

    pub(super) fn list_staged_stripes(&self) -> BTreeSet<&Hash> {
        self.staged_segments.iter().flat_map(|segment| &segment.stripes).collect()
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

    /// Iterates over the listed fragments of `holder`.
    pub fn iter_fragments_of(&self, holder: HolderId) -> impl Iterator<Item = FragmentId> {
        self.iter_stripes().flat_map(move |stripe| {
            let locations = stripe.locations.iter().filter(move |location| location.holder == holder);
            locations.map(|location| stripe.get_fragment_id(location.index))
        })
    }

    pub fn get_listed_bytes(&self, holder: HolderId) -> u64 {
        self.listed_bytes_by_holder.get(&holder).copied().unwrap_or(0)
    }

    pub fn sum_metadata_bytes(&self) -> u64 {
        let root = self.root.and_then(|hash| self.get_stripe(hash));
        self.iter_pages().chain(root).map(|stripe| u64::from(stripe.content.size)).sum()
    }

    /// Returns the size of `segments` before erasure coding.
    pub fn sum_stored_bytes(&self, segments: &[Segment]) -> u64 {
        let stripes = segments.iter().flat_map(|segment| self.iter_segment_stripes(segment));
        stripes.map(|stripe| u64::from(stripe.content.size)).sum()
    }

    /// Returns the part of [`Self::sum_stored_bytes`] that is in stripes of attachments.
    pub fn sum_attachment_bytes(&self, segments: &[Segment]) -> u64 {
        let hashes = segments.iter().flat_map(|segment| segment.split_stripes().1);
        hashes.filter_map(|&hash| Some(u64::from(self.get_stripe(hash)?.content.size))).sum()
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

    /// Removes the stripes that are not reachable from the root.
    pub(super) fn remove_unreachable_stripes(&mut self) {
        let of_segments = self.iter_all_segments().flat_map(|segment| segment.stripes.iter().chain(&segment.page));
        let reachable: BTreeSet<&Hash> = of_segments.chain(&self.presence_page).chain(&self.root).collect();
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
