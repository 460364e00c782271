//! Encrypts stripes of a sealed segment again under the current key, without encoding any entry again (rule K5).

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_server_core::archive::{Reencryption, SegmentListing};
use pallas_server_core::erasure::ErasedValues;
use pallas_wire::stripe::StripeContent;

use super::RecordStore;
use super::block::Block;
use super::error::{Result, StoreError};
use super::file_name::{FileKind, FileName};
use super::indexer::SegmentIndexer;
use super::ingest::BlockForm;
use super::segment::Segment;
use super::stripe::{BlockMetadata, StripePayload, StripeSink, ValueReference, decrypt_payload, encrypt_payload};
use super::workers::{Priority, map_in_parallel};

/// The new stripe of each replaced one.
type Replacements = BTreeMap<Hash, StripeContent>;

impl RecordStore {
    /// Passes the new stripes to `sink`. Reads use them only after [`Self::install_segments`] lists them.
    pub fn reencrypt_segment(&self, step: &Reencryption, sink: StripeSink<'_>) -> Result<Replacements> {
        self.run_builder(step.positions.clone(), &ErasedValues::new(), sink, |builder, sink| {
            let (first, last) = step.positions.clone().into_inner();
            let [input] = builder.inputs[..] else { return Err(StoreError::IncompleteRange { first, last }) };
            let replacements = self.replace_stripes(input, step, sink)?;
            let stripes = step.replace_stripes(&replacements).iter().map(|stripe| stripe.hash).collect();
            let listing = SegmentListing { last_position: last, stripes, has_gaps: step.has_gaps };
            let segment = self.open_segment(&listing, step.positions.clone())?;
            // The entries are the same. Only the last step builds runs that a restart finds under the segment's id.
            if !step.is_last_step {
                segment.indexes.lock().clone_from(&input.indexes.lock());
            }
            SegmentIndexer {
                files: builder.files,
                view: builder.view,
                segment: &segment,
                priority: Priority::Background,
            }
            .prepare_indexes(&Default::default())?;
            Ok((Arc::new(segment), replacements))
        })
    }

    fn replace_stripes(&self, segment: &Segment, step: &Reencryption, sink: StripeSink<'_>) -> Result<Replacements> {
        let mut blocks = Vec::new();
        for block in segment.list_blocks() {
            let references = block.read_value_references()?.into_iter().map(|reference| reference.stripe_hash);
            if references.chain([block.file.name.id]).any(|hash| step.selected.contains(&hash)) {
                blocks.push(block);
            }
        }
        let block_hashes = HashSet::<Hash>::from_iter(blocks.iter().map(|block| block.file.name.id));
        let is_other = |hash: &Hash| step.selected.contains(hash) && !block_hashes.contains(hash);
        let others = Vec::from_iter(step.stripes.iter().filter(|stripe| is_other(&stripe.hash)));
        let block_sizes = blocks.iter().map(|block| block.file.read_size() + block.summary.stripe_size);
        self.shared
            .files
            .check_free_space(block_sizes.chain(others.iter().map(|stripe| 2 * u64::from(stripe.size))).sum())?;

        let replace_other = |stripe: &StripeContent| {
            self.replace_stripe(FileName { kind: FileKind::Value, id: stripe.hash }, &Replacements::new(), sink)
        };
        let mut replacements =
            Replacements::from_iter(map_in_parallel(others.into_iter().map(Ok), Priority::Background, replace_other)?);
        let replace_block = |block: &Block| self.replace_stripe(block.file.name, &replacements, sink);
        replacements.extend(map_in_parallel(blocks.into_iter().map(Ok), Priority::Background, replace_block)?);
        Ok(replacements)
    }

    /// Replaces the stripe of `file`. A block then names the new stripes of its values, which are in `replacements`.
    fn replace_stripe(
        &self,
        file: FileName,
        replacements: &Replacements,
        sink: StripeSink<'_>,
    ) -> Result<(Hash, StripeContent)> {
        let files = &self.shared.files;
        let mut payload =
            decrypt_payload(&files.keyring, &self.shared.load_stripe(file).ok_or(StoreError::Damaged { file })?)?;
        let replace_references = |references: &mut [ValueReference]| {
            for reference in references {
                if let Some(stripe) = replacements.get(&reference.stripe_hash) {
                    (reference.stripe_hash, reference.stripe_size) = (stripe.hash, stripe.size.into());
                }
            }
        };
        if let StripePayload::Block { metadata: encoded, .. } = &mut payload {
            let mut metadata = BlockMetadata::decode(encoded)?;
            replace_references(&mut metadata.value_references);
            *encoded = metadata.encode_verified()?;
        } else if let StripePayload::Outlined(block) = &mut payload {
            replace_references(&mut block.outline.value_references);
        }
        let (hash, stripe) = encrypt_payload(&files.keyring, &payload, |actual| *actual == payload)?;
        sink(hash, stripe.clone())?;
        let form = if file.kind == FileKind::CompactBlock { BlockForm::Compact } else { BlockForm::Decoded };
        self.shared.ingester.ingest_stripe(files, &stripe, form)?;
        Ok((file.id, StripeContent::from_stripe(hash, &stripe)))
    }
}
