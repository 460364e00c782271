//! The changes that jobs make to the manifest.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::RareState;
use pallas_wire::status::archive::RestorePolicy;
use pallas_wire::stripe::{FragmentLocation, Stripe};

use crate::archive::manifest::{Manifest, Segment};

/// A built and placed segment. Those of its stripes that are not in `new_stripes` were already listed.
#[derive(Clone, Debug)]
pub(super) struct PlacedSegment {
    pub segment: Segment,
    pub new_stripes: Vec<Arc<Stripe>>,
}

/// Edits are planned against the committed manifest and applied later, so each checks that it still fits.
#[derive(Clone, Debug)]
pub(super) enum Edit {
    /// Extends the sealed history up to `sealed`.
    Append {
        placed: PlacedSegment,
        sealed: LogPoint,
    },
    Stage(PlacedSegment),
    /// Replaces the inputs of a merge with its staged result.
    Promote(RangeInclusive<WritePosition>),
    Unstage(RangeInclusive<WritePosition>),
    /// Removes the stripes of erased chunks. The blocks that name them stay valid (rule E3).
    RemoveAttachments(BTreeSet<Hash>),
    /// Writes the pages of a segment again that are too large for the format level, or lack digests.
    RewritePages(RangeInclusive<WritePosition>),
    SetRestorePolicy(RestorePolicy),
    /// Leaves it to the caller to invalidate the pages that list the stripe, because that reads all segments.
    Relocate {
        hash: Hash,
        data_count: u8,
        added: Vec<FragmentLocation>,
        removed: Vec<FragmentLocation>,
    },
}

impl Edit {
    pub fn add_locations(stripe: &Stripe, added: Vec<FragmentLocation>) -> Self {
        Self::Relocate { hash: stripe.hash(), data_count: stripe.data_count, added, removed: Vec::new() }
    }

    pub fn remove_locations(hash: Hash, data_count: u8, removed: Vec<FragmentLocation>) -> Self {
        Self::Relocate { hash, data_count, added: Vec::new(), removed }
    }

    /// Returns the stripes whose fragments, as far as this edit names them, are garbage if it is discarded.
    pub fn list_new_stripes(&self, manifest: &Manifest) -> Vec<Stripe> {
        match self {
            Self::Append { placed, .. } | Self::Stage(placed) => {
                placed.new_stripes.iter().map(|stripe| Stripe::clone(stripe)).collect()
            }
            Self::Promote(_)
            | Self::Unstage(_)
            | Self::RemoveAttachments(_)
            | Self::RewritePages(_)
            | Self::SetRestorePolicy(_) => Vec::new(),
            Self::Relocate { hash, data_count, added, .. } => Vec::from_iter(
                manifest.get_stripe(*hash).map(|listed| Stripe::new(listed.content, *data_count, added.clone())),
            ),
        }
    }

    /// Returns false if the edit no longer fits. It has then changed nothing that is reachable.
    pub fn apply(&self, manifest: &mut Manifest, sealed: &mut LogPoint) -> bool {
        match self {
            Self::Append { placed, sealed: new_sealed } => {
                let is_applicable =
                    placed.segment.positions.start().0 == sealed.write.0 + 1 && insert_stripes(manifest, placed);
                if is_applicable {
                    manifest.segments.extend((!placed.segment.positions.is_empty()).then(|| placed.segment.clone()));
                    *sealed = *new_sealed;
                }
                is_applicable
            }
            Self::Stage(placed) => {
                let is_applicable = insert_stripes(manifest, placed);
                let new_hashes = BTreeSet::from_iter(placed.new_stripes.iter().map(|stripe| stripe.hash()));
                let attachments = placed.segment.split_stripes().1.iter().copied();
                let new_attachments = attachments.filter(|hash| new_hashes.contains(hash)).collect();
                manifest
                    .staged_segments
                    .extend(is_applicable.then(|| Segment { new_attachments, ..placed.segment.clone() }));
                is_applicable
            }
            Self::Promote(positions) => promote_segment(manifest, positions).is_some(),
            Self::Unstage(positions) => take_staged_segment(manifest, positions).is_some(),
            Self::RemoveAttachments(hashes) => {
                manifest.iter_all_segments_mut().for_each(|segment| segment.remove_stripes(hashes));
                true
            }
            Self::RewritePages(positions) => {
                let segment = manifest.segments.iter_mut().find(|segment| segment.positions == *positions);
                segment.map(|segment| segment.page = None).is_some()
            }
            Self::SetRestorePolicy(policy) => {
                manifest.restore_policy = *policy;
                true
            }
            Self::Relocate { hash, data_count, added, removed } => {
                let Some(listed) = manifest.get_stripe(*hash).filter(|listed| listed.data_count == *data_count) else {
                    return false;
                };
                relocate_fragments(manifest, Stripe::clone(listed), added, removed);
                true
            }
        }
    }
}

/// Returns whether every stripe of the segment is now in `manifest`.
fn insert_stripes(manifest: &mut Manifest, placed: &PlacedSegment) -> bool {
    for stripe in &placed.new_stripes {
        if manifest.get_stripe(stripe.hash()).is_none() {
            manifest.insert_stripe(stripe.clone());
        }
    }
    placed.segment.stripes.iter().all(|&hash| manifest.get_stripe(hash).is_some())
}

fn take_staged_segment(manifest: &mut Manifest, positions: &RangeInclusive<WritePosition>) -> Option<Segment> {
    manifest.staged_segments.extract_if(.., |segment| segment.positions == *positions).next()
}

fn promote_segment(manifest: &mut Manifest, positions: &RangeInclusive<WritePosition>) -> Option<()> {
    let mut merged = take_staged_segment(manifest, positions)?;
    let first_index = manifest.segments.iter().position(|input| input.positions.start() == positions.start())?;
    let last_index = manifest.segments.iter().position(|input| input.positions.end() == positions.end())?;
    RareState::SegmentsMerged.record();
    (merged.new_attachments, merged.is_erasure) = Default::default();
    merged.has_gaps = manifest.segments[first_index..=last_index].iter().any(|input| input.has_gaps);
    manifest.segments.splice(first_index..=last_index, [merged]);
    Some(())
}

fn relocate_fragments(
    manifest: &mut Manifest,
    mut stripe: Stripe,
    added: &[FragmentLocation],
    removed: &[FragmentLocation],
) {
    stripe.locations.retain(|location| !removed.contains(location));
    for &location in added {
        if stripe.locations.iter().all(|listed| listed.index != location.index) {
            RareState::FragmentRepaired.record();
            stripe.locations.push(location);
        }
    }
    stripe.sort_locations();
    manifest.insert_stripe(Arc::new(stripe));
}
