//! One of each message of succession, the register, the tail and the archive. Adjacent fields have distinct values.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::signing::{PublicKey, SigningKey};
use pallas_wire::acceptor_message::*;
use pallas_wire::airtime::LinkAdvice;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::epoch_certificate::*;
use pallas_wire::forced_recovery::*;
use pallas_wire::holder_message::*;
use pallas_wire::identity::*;
use pallas_wire::ids::*;
use pallas_wire::quorum::Ensemble;
use pallas_wire::register::branch::{Branch, LostStripes, SalvageCounts};
use pallas_wire::register::*;
use pallas_wire::stripe::*;

pub const EPOCH: Epoch = Epoch { generation: 1, number: 2 };
const HASH: Hash = Hash([3; 32]);
const VERSION: Version = Version { epoch: Epoch { generation: 0, number: 1 }, counter: 4 };
const CLAIM: Claim = Claim { epoch: EPOCH, candidate: CandidateId([5; 16]) };
const EXTENT: ExtentId = ExtentId { epoch: EPOCH, counter: 6 };
const POINT: LogPoint = LogPoint { batch: BatchPosition(7), batch_hash: HASH, write: WritePosition(8) };
const STAMP: Stamp = Stamp { epoch: EPOCH, placement: 9 };
const FRAGMENT: FragmentId = FragmentId { stripe: HASH, data_count: 10, index: 11 };
const STORE: StoreId = StoreId([12; 8]);
const EPOCHS: KnownEpochs = KnownEpochs { highest: EPOCH, certified: VERSION.epoch };

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn create_member(seed: u8) -> Member {
    Member { device_key: create_key(seed).public_key(), store_id: STORE }
}

fn create_membership() -> Membership {
    let site = Site { fleet_key: create_key(0).public_key(), id: SiteId([13; 16]), name: "north".into() };
    let access = Access { read: Collections::All, write: Collections::Only(["stock".into()].into()) };
    let subject = Subject { key: create_key(1).public_key(), name: "ada".into(), role: Role::Administrator, access };
    let administrator = Certificate::sign(&site, subject, &create_key(0));
    let mut revocations = RevocationList::default();
    revocations.insert(Revocation::sign(&site, PublicKey([14; 32]), Some(administrator), &create_key(1)));
    let voter_sets = vec![(1..=3).map(|seed| (create_member(seed), "voter".into())).collect()];
    Membership { genesis: HASH, version: VERSION, voter_sets, revocations, format_level: FormatLevel(2) }
}

fn create_value() -> Arc<RegisterValue> {
    let extents = vec![Extent {
        id: EXTENT,
        ensemble: Ensemble { members: vec![create_member(1)], data_count: 3, write_quorum: 8 },
        member_names: vec!["member".into()],
        start: BatchPosition(15),
        end: Some(POINT),
    }];
    let locations = vec![FragmentLocation { holder: HolderId::from(create_member(1)), index: 16 }];
    let manifest = Some(Stripe::new(StripeContent { outline_size: 0, hash: HASH, size: 300 }, 17, locations));
    let archive = ArchiveRoot { sealed: POINT, manifest, deletion_floor: STAMP };
    let ranges = vec![WritePosition(18)..=WritePosition(19)];
    Arc::new(RegisterValue {
        sections: Default::default(),
        membership: create_membership(),
        epoch_history: vec![EpochStart { epoch: EPOCH, restore_point: WritePosition(20) }],
        extents: extents.clone(),
        archive: archive.clone(),
        loss_reports: vec![LossReport {
            epoch: EPOCH,
            excluded_devices: vec!["excluded".into()],
            restore_point: WritePosition(21),
            incomplete_ranges: ranges.clone(),
            quarantined_extents: extents.clone(),
        }],
        branches: vec![Branch {
            version: VERSION,
            fork_position: WritePosition(22),
            archive,
            extents,
            missing_ranges: ranges,
            lost_stripes: Some([HASH].into()),
            counts: SalvageCounts { write_count: 23, conflict_count: 24 },
        }],
    })
}

fn create_certificate() -> EpochCertificate {
    let request = RecoveryRequest {
        site_name: "north".into(),
        genesis: HASH,
        base: VERSION,
        is_rollback: true,
        candidate: CLAIM.candidate,
        generation: EPOCH.generation,
        excluded: [(create_member(3), "voter".into())].into(),
        lost_stripes: LostStripes { hashes: [HASH].into(), segment_ranges: vec![POINT.write..=WritePosition(25)] },
        sealed_position: WritePosition(26),
        connected_device_count: 27,
    };
    let promises = [1, 2].map(|seed| (create_member(seed), Promise::sign(&create_key(seed), STORE, CLAIM, VERSION)));
    let order = request.sign(&create_key(0));
    EpochCertificate::assemble(CLAIM, &create_membership(), &BTreeMap::from(promises), Some(&order)).unwrap()
}

fn create_advice() -> LinkAdvice {
    LinkAdvice { is_measured: false, slow_cost: Some(900.into()), dial_window: Duration::from_millis(2_500) }
}

fn create_tail_fragments() -> Vec<TailFragment> {
    vec![TailFragment { position: POINT.batch, batch_hash: HASH, data: "tail".into() }]
}

pub fn create_probe() -> Probe {
    Probe {
        candidate: CLAIM.candidate,
        round: 28,
        known_membership: Some((HASH, VERSION)),
        is_value_requested: true,
        challenges_blocked_server: false,
    }
}

pub fn create_report() -> DeviceReport {
    DeviceReport {
        round: 29,
        is_pre_vote_granted: true,
        store_id: STORE,
        original_store_id: Some(StoreId([30; 8])),
        is_in_background: false,
        genesis: Some(HASH),
        epochs: EPOCHS,
        value_version: VERSION,
        membership_version: Version { counter: 31, ..VERSION },
        voter_sets_hash: Some(Hash([32; 32])),
        link_advice: create_advice(),
        membership: Some(create_membership().into()),
        value: Some(create_value()),
        last_tail_fragment: Some((EXTENT, POINT.batch)),
    }
}

pub fn list_refusals() -> Vec<Refusal> {
    vec![
        Refusal::StaleEpoch(EPOCHS),
        Refusal::AlreadyPromised(EPOCH),
        Refusal::OtherGenesis(HASH),
        Refusal::InvalidCertificate(EpochCertificateError::OtherClaim),
        Refusal::InvalidCertificate(EpochCertificateError::NoQuorum),
        Refusal::InvalidCertificate(EpochCertificateError::InvalidOrder),
        Refusal::RevokedServer,
        Refusal::UnknownVoterSets,
    ]
}

pub fn list_acceptor_requests() -> Vec<AcceptorRequest> {
    vec![
        AcceptorRequest::Claim { genesis: HASH },
        AcceptorRequest::Certify(Some(create_certificate().into())),
        AcceptorRequest::CertifyAbridged(Arc::new((&create_certificate()).into())),
        AcceptorRequest::Heartbeat { has_quorum: true, is_restore_blocked: false },
        AcceptorRequest::Accept(create_value()),
        AcceptorRequest::UpdateMembership(create_membership().into()),
        AcceptorRequest::Append { extent: EXTENT, round: 33, fragments: create_tail_fragments(), is_recovery: true },
        AcceptorRequest::ListTail(EXTENT),
        AcceptorRequest::FetchTail { extent: EXTENT, request_id: 34, positions: vec![POINT.batch] },
        AcceptorRequest::TrimTail(TailTrim { min_generation: 35, sealed: POINT.batch, extent_floor: EXTENT }),
        AcceptorRequest::AdviseLink(create_advice()),
    ]
}

pub fn list_acceptor_responses() -> Vec<AcceptorResponse> {
    let mut inventory = TailInventory { deleted_through: POINT.batch, ..TailInventory::default() };
    inventory.present.insert(BatchPosition(36));
    inventory.acknowledged.insert(BatchPosition(37));
    let (extent, fragments) = (EXTENT, create_tail_fragments());
    vec![
        AcceptorResponse::Promised(Promise::sign(&create_key(1), STORE, CLAIM, VERSION)),
        AcceptorResponse::Certified,
        AcceptorResponse::Heartbeat,
        AcceptorResponse::Accepted(VERSION),
        AcceptorResponse::Appended { extent, round: 38, positions: vec![POINT.batch] },
        AcceptorResponse::TailInventory { extent, inventory },
        AcceptorResponse::TailFragments { extent, request_id: 39, fragments, unreadable: vec![POINT.batch] },
        AcceptorResponse::StorageFull,
        AcceptorResponse::Standbys(vec!["spare".into()]),
    ]
}

pub fn list_holder_requests() -> Vec<HolderRequest> {
    vec![
        HolderRequest::Store { id: FRAGMENT, stamp: STAMP, data: "fragment".into() },
        HolderRequest::Read { request_id: 40, id: FRAGMENT, offset: 41, length: 42 },
        HolderRequest::Delete { floor: STAMP, ids: vec![FRAGMENT] },
        HolderRequest::List { start: FRAGMENT },
        HolderRequest::ReportCapacity,
        HolderRequest::Pad { length: 430 },
    ]
}

pub fn list_holder_responses() -> Vec<HolderResponse> {
    let (free_bytes, fragments) = (440, vec![(FRAGMENT, STAMP)]);
    vec![
        HolderResponse::Capacity { free_bytes, tail_free_bytes: 45, is_charging: true },
        HolderResponse::Stored { id: FRAGMENT, stamp: STAMP, is_stored: true, free_bytes },
        HolderResponse::Deleted { free_bytes },
        HolderResponse::Inventory { start: FRAGMENT, fragments, next: Some(FRAGMENT), free_bytes },
        HolderResponse::Padding("padding".into()),
        HolderResponse::Data { request_id: 46, data: Some("range".into()) },
    ]
}
