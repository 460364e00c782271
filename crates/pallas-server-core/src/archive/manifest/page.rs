//! One page of the manifest, and its encodings. See docs/formats/manifest.md.

use std::sync::Arc;

use pallas_codec::versioned::{DecodeError, Format, migrate};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::stripe::{FragmentLocation, HolderId, Stripe, StripeContent};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::digests::HolderDigests;

/// A [`PageRecord`] and the size of the outline of each of its records. It is written only if some record has one.
const OUTLINE_FORMAT: Format = Format::new("manifest page", 4);
const FORMAT: Format = Format::new("manifest page", 3);
/// Written below level 5. It has no subpages and no digests.
const FLAT_FORMAT: Format = Format::new("manifest page", 2);

/// The page of a segment, or one of the subpages that it names. A subpage lists only records or only attachments, and
/// only a subpage lists records with outlines.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// The dictionary parts, blocks and external values of records. They precede those of the subpages.
    pub records: Vec<Arc<Stripe>>,
    pub attachments: Vec<Arc<Stripe>>,
    /// Of the fragments of [`Self::iter_deferrable_stripes`]. `None` until they have been computed.
    pub digests: Option<HolderDigests>,
    pub record_subpages: Vec<Arc<Stripe>>,
    pub attachment_subpages: Vec<Arc<Stripe>>,
    /// The number of stripes in `record_subpages`.
    pub subpage_record_count: usize,
}

impl Page {
    /// Iterates over the stripes of records, and then those of attachments.
    pub fn iter_stripes(&self) -> impl Iterator<Item = &Arc<Stripe>> + Clone {
        self.records.iter().chain(&self.attachments)
    }

    pub fn iter_subpages(&self) -> impl Iterator<Item = &Arc<Stripe>> + Clone {
        self.record_subpages.iter().chain(&self.attachment_subpages)
    }

    /// Iterates over the stripes that a restore may leave on the devices.
    pub fn iter_deferrable_stripes(&self) -> impl Iterator<Item = &Arc<Stripe>> {
        self.records.iter().filter(|stripe| stripe.has_outline()).chain(&self.attachments)
    }

    pub fn lacks_digests(&self) -> bool {
        self.digests.is_none() && self.iter_deferrable_stripes().next().is_some()
    }

    /// Below level 5, the page must have no subpages.
    pub(super) fn encode(&self, level: FormatLevel) -> Vec<u8> {
        if level >= FormatLevel::V0_5 && self.records.iter().any(|stripe| stripe.has_outline()) {
            let outline_sizes = Vec::from_iter(self.records.iter().map(|stripe| stripe.content.outline_size));
            return OUTLINE_FORMAT.encode(&(PageRecord::from(self), outline_sizes));
        } else if level >= FormatLevel::V0_5 {
            return FORMAT.encode(&PageRecord::from(self));
        }
        let stripes = self.iter_stripes().cloned().collect();
        FLAT_FORMAT.encode(&FlatPageRecord { stripes, attachment_count: self.attachments.len() })
    }

    pub(super) fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        let version = OUTLINE_FORMAT.split_version(payload)?.0;
        if version >= FORMAT.version {
            let (mut record, outline_sizes): (PageRecord, Vec<u32>) = if version == FORMAT.version {
                (FORMAT.decode(payload)?, Vec::new())
            } else {
                OUTLINE_FORMAT.decode(payload)?
            };
            record.stripes[0]
                .iter_mut()
                .zip(outline_sizes)
                .for_each(|(header, size)| header.content.outline_size = size);
            return record
                .into_page()
                .map(Self::mark_attachments)
                .ok_or_else(|| FORMAT.report_corruption("its columns do not match"));
        }
        let FlatPageRecord { mut stripes, attachment_count } =
            FLAT_FORMAT.decode_migrating(payload, &[migrate::<Vec<Arc<Stripe>>, _>])?;
        let attachments = stripes.split_off(stripes.len().saturating_sub(attachment_count));
        Ok(Self { records: stripes, attachments, ..Self::default() }.mark_attachments())
    }

    fn mark_attachments(mut self) -> Self {
        self.attachments.iter_mut().for_each(|stripe| Arc::make_mut(stripe).is_attachment = true);
        self
    }
}

#[derive(Serialize, Deserialize)]
struct FlatPageRecord {
    stripes: Vec<Arc<Stripe>>,
    attachment_count: usize,
}

/// Version 1 has only the stripes.
impl From<Vec<Arc<Stripe>>> for FlatPageRecord {
    fn from(stripes: Vec<Arc<Stripe>>) -> Self {
        Self { stripes, attachment_count: 0 }
    }
}

/// The locations of all stripes are two columns of differences. The holders of a stripe are mostly adjacent in `holders`
/// and have adjacent fragment indexes, so both columns compress well.
#[derive(Serialize, Deserialize)]
struct PageRecord {
    /// The records, the attachments, and the subpages of each.
    stripes: [Vec<StripeHeader>; 4],
    subpage_record_count: usize,
    /// Sorted.
    holders: Vec<HolderId>,
    /// For each location, how far its holder follows that of the stripe's previous location in the ring of `holders`.
    holder_steps: Vec<u32>,
    /// The same for its fragment index, modulo 256.
    index_steps: Vec<u8>,
    /// One for each of `holders`.
    digests: Option<Vec<[u8; 8]>>,
}

#[derive(Serialize, Deserialize)]
struct StripeHeader {
    content: StripeContent,
    data_count: u8,
    location_count: usize,
}

impl From<&Page> for PageRecord {
    fn from(page: &Page) -> Self {
        let iter_stripes = || page.iter_stripes().chain(page.iter_subpages());
        let locations = iter_stripes().flat_map(|stripe| &stripe.locations);
        let mut holder_indexes = FxHashMap::from_iter(locations.map(|location| (location.holder, 0)));
        let mut holders = Vec::from_iter(holder_indexes.keys().copied());
        holders.sort_unstable();
        holder_indexes.extend(holders.iter().copied().zip(0..));

        let (mut holder_steps, mut index_steps, holder_count) = (Vec::new(), Vec::new(), holders.len() as u32);
        for stripe in iter_stripes() {
            let (mut holder_index, mut index) = (0, 0);
            for location in &stripe.locations {
                holder_steps.push((holder_indexes[&location.holder] + holder_count - holder_index) % holder_count);
                index_steps.push(location.index.wrapping_sub(index));
                (holder_index, index) = (holder_indexes[&location.holder], location.index);
            }
        }
        let create_header = |stripe: &Arc<Stripe>| StripeHeader {
            content: stripe.content,
            data_count: stripe.data_count,
            location_count: stripe.locations.len(),
        };
        let encode_digests =
            |digests: &HolderDigests| holders.iter().map(|&holder| digests.get_digest(holder).to_le_bytes()).collect();
        Self {
            stripes: [&page.records, &page.attachments, &page.record_subpages, &page.attachment_subpages]
                .map(|stripes| stripes.iter().map(create_header).collect()),
            subpage_record_count: page.subpage_record_count,
            digests: page.digests.as_ref().map(encode_digests),
            holders,
            holder_steps,
            index_steps,
        }
    }
}

impl PageRecord {
    /// Returns `None` if the lengths of the columns do not match.
    fn into_page(self) -> Option<Page> {
        let Self { stripes, subpage_record_count, holders, holder_steps, index_steps, digests } = self;
        let location_count =
            stripes.iter().flatten().try_fold(0usize, |sum, header| sum.checked_add(header.location_count))?;
        let is_consistent = [holder_steps.len(), index_steps.len()] == [location_count; 2]
            && holder_steps.iter().all(|&step| (step as usize) < holders.len())
            && digests.as_ref().is_none_or(|digests| digests.len() == holders.len());
        is_consistent.then_some(())?;

        let mut steps = holder_steps.into_iter().zip(index_steps);
        let mut create_stripe = |StripeHeader { content, data_count, location_count }| {
            let (mut holder_index, mut index) = (0, 0u8);
            let locations = steps.by_ref().take(location_count).map(|(holder_step, index_step)| {
                holder_index = (holder_index + holder_step as usize) % holders.len();
                index = index.wrapping_add(index_step);
                FragmentLocation { holder: holders[holder_index], index }
            });
            Arc::new(Stripe::new(content, data_count, locations.collect()))
        };
        let [records, attachments, record_subpages, attachment_subpages] =
            stripes.map(|headers| headers.into_iter().map(&mut create_stripe).collect());
        let digests = digests.map(|encoded| {
            let mut digests = HolderDigests::default();
            digests.extend(holders.iter().copied().zip(encoded.into_iter().map(u64::from_le_bytes)));
            digests
        });
        Some(Page { records, attachments, digests, record_subpages, attachment_subpages, subpage_record_count })
    }
}
