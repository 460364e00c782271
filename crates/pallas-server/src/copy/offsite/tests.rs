//! The uploaders of synthetic servers, whose stripes and batches are arbitrary bytes, run one step at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::Credential;
use pallas_net::fleet::FleetDirectory;
use pallas_wire::identity::Role;
use pallas_wire::ids::{BatchPosition, Epoch};
use pallas_wire::register::Version;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::budget::DailyBudget;
use super::log_uploader::LogUploader;
use super::objects::{Pack, format_stripe_name};
use super::schedule::{SavedLog, Uplink};
use super::spool::Spool;
use super::state_uploader::{StateSource, StateUploader};
use super::*;
use crate::archive::StripeFiles;
use crate::copy::value_file::ValueFile;

const STRIPE_BYTES: usize = 100_000;
/// Stripes with this number or a higher one hold attachments.
const FIRST_ATTACHMENT: u8 = 100;

struct Fleet {
    root: TempDir,
    directory: FleetDirectory,
    store: Arc<InMemory>,
}

impl Fleet {
    fn create() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = FleetDirectory::create(&root.path().join("fleet")).unwrap();
        directory.create_site("north").unwrap();
        Self { root, directory, store: Arc::default() }
    }

    fn open_bucket(&self) -> Bucket {
        Bucket::wrap_store(self.store.clone(), None)
    }

    fn issue_credential(&self, name: &str, role: Role) -> Credential {
        self.directory.issue_credential("north", role, name, Default::default()).unwrap()
    }

    fn create_server(&self, epoch: u64, budget_bytes: Option<u64>) -> Server {
        let credential = self.issue_credential(&format!("server-{epoch}"), Role::Server);
        let data_directory = self.root.path().join(credential.name());
        let budget = Arc::new(DailyBudget::open(data_directory.join("usage"), budget_bytes));
        let mut file = ValueFile::create_quarantine(BTreeSet::new(), BTreeSet::new());
        (file.summary.is_complete, file.summary.version) = (true, Version { epoch: epoch.into(), counter: 0 });
        let (sealed, revocations, erasure_digest) = Default::default();
        let state = Arc::new(Mutex::new(State { file, sealed, is_whole: true, revocations, erasure_digest }));
        let uplink = Uplink {
            bucket: Bucket::wrap_store(self.store.clone(), Some(budget.clone())),
            budget,
            keyring: credential.create_keyring().unwrap(),
            credential: credential.into(),
            pack_interval: Duration::ZERO,
            state_interval: Duration::ZERO,
            spool: Spool::open(&data_directory.join("log")).into(),
            data_directory,
            progress: Mutex::default(),
        };
        let (genesis, end, erasure_digest) = Default::default();
        uplink.progress.lock().saved =
            Some(SavedLog { genesis, epoch: epoch.into(), end, unix_time: 1, erasure_digest });
        Server { uplink, log: LogUploader::default(), states: StateUploader::new(Box::new(state.clone())), state }
    }

    fn list_stripes(&self) -> BTreeSet<Hash> {
        self.open_bucket().list_stripes().unwrap().into_keys().collect()
    }

    /// Returns the last write that a follower can read.
    fn find_followed_position(&self) -> u64 {
        let mut catalog = Catalog::new(self.open_bucket(), None);
        catalog.refresh().unwrap();
        catalog.find_log_end(catalog.get_newest_state().unwrap()).write.0
    }

    fn verify_position(&self) -> Result<u64> {
        Ok(verify_bucket(&self.open_bucket())?.last_position.unwrap().0)
    }
}

impl StateSource for Arc<Mutex<State>> {
    fn find_state(&self, saved: &SavedLog, _: bool) -> Option<State> {
        Some(State { erasure_digest: Some(saved.erasure_digest), ..self.lock().clone() })
    }

    fn list_attachment_stripes(&self, _: &State) -> BTreeSet<Hash> {
        hash_stripes(FIRST_ATTACHMENT..FIRST_ATTACHMENT + 20)
    }

    fn request_repair(&self, hash: Hash) {
        panic!("stripe {hash} is not pinned");
    }
}

struct Server {
    uplink: Uplink,
    log: LogUploader,
    states: StateUploader,
    state: Arc<Mutex<State>>,
}

impl Server {
    fn edit_saved_log(&self, edit: impl FnOnce(&mut SavedLog)) -> SavedLog {
        let mut progress = self.uplink.progress.lock();
        edit(progress.saved.as_mut().unwrap());
        progress.saved.unwrap()
    }

    /// Saves one write in a batch of `size_bytes`.
    fn save_batch(&self, size_bytes: usize) {
        self.save_batch_with_content(size_bytes, BTreeSet::new());
    }

    fn save_batch_with_content(&self, size_bytes: usize, content: BTreeSet<Hash>) {
        let SavedLog { genesis, epoch, end: start, erasure_digest, .. } = self.edit_saved_log(|_| ());
        let end = LogOffset { batch: start.batch.next(), write: WritePosition(start.write.0 + 1) };
        let mut pack = Pack::create_report(genesis, epoch, end, 1);
        (pack.name.start, pack.ciphertexts) =
            (start, vec![Vec::from_iter(rand::random_iter::<u8>().take(size_bytes)).into()]);
        pack.content = content.into_iter().map(|hash| (hash, end.batch)).collect();
        self.uplink.add_content(std::slice::from_ref(&pack));
        self.uplink.spool.lock().add_pack(&pack, erasure_digest);
        self.edit_saved_log(|saved| saved.end = end);
    }

    /// Seals the saved log as exactly the stripes with `numbers`, and deletes all others.
    fn seal_stripes(&self, numbers: impl IntoIterator<Item = u8> + Clone) {
        let (files, mut state) = (StripeFiles::open(&self.uplink.data_directory).unwrap(), self.state.lock());
        for stripe in numbers.clone().into_iter().map(|number| vec![number; STRIPE_BYTES]) {
            files.write_backup_stripe(Hash::compute(&stripe), &stripe, 0).unwrap();
        }
        state.sealed = self.edit_saved_log(|_| ()).end;
        let (sealed, summary) = (state.sealed, &mut state.file.summary);
        (summary.last_batch, summary.sealed_position, summary.stripes.required) =
            (sealed.batch, sealed.write, hash_stripes(numbers));
        summary.version.counter += 1;
        files.retain_stripes(&summary.stripes.required).unwrap();
    }

    fn upload_log(&mut self) -> Result<()> {
        for _ in 0..20 {
            self.log.run_step(&self.uplink)?;
        }
        Ok(())
    }

    fn step_states(&mut self, step_count: usize) -> Result<()> {
        (0..step_count).try_for_each(|_| self.states.run_step(&self.uplink).map(drop))
    }

    fn upload_all(&mut self) -> Result<()> {
        (0..3).try_for_each(|_| self.step_states(20).and_then(|()| self.upload_log()))
    }
}

fn hash_stripes(numbers: impl IntoIterator<Item = u8>) -> BTreeSet<Hash> {
    numbers.into_iter().map(|number| Hash::compute(&[number; STRIPE_BYTES])).collect()
}

/// Returns a server whose first write is sealed in stripe 0, and in the bucket.
fn start_uploaded_server(fleet: &Fleet, budget_bytes: Option<u64>) -> Server {
    let mut server = fleet.create_server(1, budget_bytes);
    server.save_batch(10);
    server.seal_stripes([0]);
    server.upload_all().unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 1);
    server
}

#[test]
fn new_writes_overtake_a_merge_whose_upload_outlasts_the_next_merge() {
    let fleet = Fleet::create();
    let mut server = start_uploaded_server(&fleet, None);
    server.seal_stripes(1..=9);
    server.step_states(1).unwrap();
    let uploaded = fleet.list_stripes();
    assert!((2..9).contains(&uploaded.len()));

    server.save_batch(10);
    server.seal_stripes(10..=19);
    server.step_states(20).unwrap();
    assert_eq!(fleet.list_stripes(), uploaded, "a stripe was sent while a write waited");
    server.upload_log().unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 2);

    while fleet.list_stripes() != hash_stripes(1..=9) {
        assert!(fleet.list_stripes().is_subset(&hash_stripes(0..=9)));
        server.step_states(1).unwrap();
        assert_eq!(fleet.verify_position().unwrap(), 2);
    }
    server.upload_all().unwrap();
    assert_eq!(fleet.list_stripes(), hash_stripes(10..=19));
}

#[test]
fn after_an_outage_the_smaller_of_the_backlog_and_the_new_stripes_is_sent_first() {
    for (last_stripe, is_log_sent) in [(1, false), (12, true)] {
        let fleet = Fleet::create();
        let mut server = start_uploaded_server(&fleet, None);
        (0..15).for_each(|_| server.save_batch(STRIPE_BYTES));
        server.seal_stripes(0..=last_stripe);
        let used_bytes = server.uplink.budget.get_used_bytes();

        server.step_states(2).unwrap();
        server.upload_log().unwrap();

        assert_eq!(fleet.verify_position().unwrap(), 16);
        assert_eq!(fleet.list_stripes().len(), if is_log_sent { 1 } else { 2 });
        assert_eq!(server.uplink.budget.get_used_bytes() - used_bytes > 15 * STRIPE_BYTES as u64, is_log_sent);
    }
}

#[test]
fn the_log_does_not_continue_past_an_import_until_its_stripes_are_stored() {
    let fleet = Fleet::create();
    let mut server = start_uploaded_server(&fleet, None);
    server.edit_saved_log(|saved| saved.end.write = WritePosition(100));
    server.seal_stripes(0..=9);
    server.save_batch(10);

    server.step_states(1).unwrap();
    server.upload_log().unwrap();

    assert_eq!(fleet.find_followed_position(), 1);
    assert!(fleet.verify_position().unwrap_err().to_string().contains("restore the writes up to position 1"));
    server.upload_all().unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 101);
}

#[test]
fn followers_get_the_records_before_the_attachments_are_uploaded() {
    let fleet = Fleet::create();
    let mut server = fleet.create_server(1, None);
    server.save_batch(10);
    server.seal_stripes((0..1).chain(FIRST_ATTACHMENT..FIRST_ATTACHMENT + 20));
    server.save_batch(10);

    server.step_states(2).unwrap();
    server.upload_log().unwrap();

    assert_eq!((fleet.find_followed_position(), fleet.list_stripes().len() < 5), (2, true));
    assert!(fleet.verify_position().unwrap_err().to_string().contains("of its stripes are missing"));
    server.upload_all().unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 2);
}

#[test]
fn the_content_of_a_pack_follows_it_and_outlasts_a_state_that_does_not_seal_it() {
    let fleet = Fleet::create();
    let mut server = start_uploaded_server(&fleet, None);
    server.seal_stripes([1]);
    let (stripe, content) = (vec![FIRST_ATTACHMENT; STRIPE_BYTES], hash_stripes([FIRST_ATTACHMENT]));
    StripeFiles::open_seed(&server.uplink.data_directory)
        .write_backup_stripe(Hash::compute(&stripe), &stripe, 0)
        .unwrap();
    server.save_batch_with_content(10, content.clone());

    server.upload_log().unwrap();
    assert_eq!((fleet.find_followed_position(), fleet.verify_position().ok()), (2, None));
    server.upload_all().unwrap();

    assert_eq!((fleet.verify_position().unwrap(), fleet.list_stripes()), (2, &content | &hash_stripes([1])));
}

#[test]
fn a_merge_leaves_half_of_the_budget_to_new_writes_and_nothing_exceeds_it() {
    const BUDGET_BYTES: u64 = 2_000_000;
    let fleet = Fleet::create();
    let mut server = fleet.create_server(1, Some(BUDGET_BYTES));
    server.seal_stripes([0]);
    server.step_states(2).unwrap();
    server.seal_stripes(1..=40);
    server.upload_all().unwrap();
    assert!((2..10).contains(&fleet.list_stripes().len()));

    let upload_batch = |_: &u64| {
        server.save_batch(STRIPE_BYTES);
        server.log.run_step(&server.uplink).is_ok()
    };
    let uploaded_count = (0..40).take_while(upload_batch).count() as u64;

    assert!(uploaded_count >= 5 && fleet.verify_position().unwrap() == uploaded_count);
    assert!(matches!(server.upload_all(), Err(OffsiteError::BudgetExhausted { .. })));
    assert!(server.uplink.budget.get_used_bytes() <= BUDGET_BYTES);
}

#[test]
fn a_zombie_deletes_and_hides_nothing_of_its_successor() {
    let fleet = Fleet::create();
    let (mut zombie, mut successor) = (start_uploaded_server(&fleet, None), fleet.create_server(2, None));
    (0..3).for_each(|_| successor.save_batch(10));
    successor.seal_stripes(0..=9);
    zombie.save_batch(10);
    zombie.seal_stripes([20]);
    zombie.upload_log().unwrap();
    zombie.step_states(1).unwrap();
    successor.step_states(1).unwrap();
    successor.upload_log().unwrap();
    let stripes = fleet.list_stripes();

    assert!(matches!(zombie.upload_all(), Err(OffsiteError::LaterEpoch { epoch: 2, .. })));

    assert_eq!((fleet.list_stripes(), fleet.verify_position().unwrap()), (stripes, 3));
    successor.upload_all().unwrap();
    assert_eq!((fleet.list_stripes(), fleet.verify_position().unwrap()), (hash_stripes(0..=9), 3));
}

#[test]
fn the_objects_of_a_revoked_server_or_a_replica_are_ignored() {
    let fleet = Fleet::create();
    let (mut server, revoked) = (start_uploaded_server(&fleet, None), fleet.create_server(9, None));
    let credential = &revoked.uplink.credential;
    let revocation = fleet.directory.sign_revocation(credential.site(), credential.peer().key).unwrap();
    server.state.lock().revocations.insert(revocation);
    server.seal_stripes([0]);
    server.upload_all().unwrap();
    revoked.save_batch(10);
    revoked.save_batch(10);
    revoked.seal_stripes([]);

    fleet.open_bucket().write_object(revoked.state.lock().sign(credential)).unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 1);
    fleet
        .open_bucket()
        .write_object(revoked.state.lock().sign(&fleet.issue_credential("office", Role::Replica)))
        .unwrap();
    assert!(fleet.verify_position().is_err());

    server.upload_all().unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 1);
}

#[test]
fn a_state_from_before_a_forced_recovery_stays_until_the_new_branch_has_its_writes() {
    let fleet = Fleet::create();
    let old_server = start_uploaded_server(&fleet, None);
    let mut server = fleet.create_server(Epoch { generation: 1, number: 1 }.into(), None);
    server.seal_stripes([1]);
    server.upload_all().unwrap();
    assert_eq!(
        (fleet.list_stripes(), server.uplink.progress.lock().status.earlier_state_count),
        (hash_stripes(0..=1), 1)
    );

    let mut old_summary = old_server.state.lock().file.summary.clone();
    old_summary.last_write = Some(WritePosition(1));
    server.state.lock().file.summary.add_salvaged_state(&old_summary);
    server.seal_stripes([1]);
    server.upload_all().unwrap();

    assert_eq!(fleet.list_stripes(), hash_stripes([1]));
}

#[test]
fn the_content_of_an_earlier_branchs_pack_stays_when_the_new_branch_replaces_it() {
    let fleet = Fleet::create();
    let mut old_server = start_uploaded_server(&fleet, None);
    let (stripe, content) = (vec![FIRST_ATTACHMENT; STRIPE_BYTES], hash_stripes([FIRST_ATTACHMENT]));
    let files = StripeFiles::open_seed(&old_server.uplink.data_directory);
    files.write_backup_stripe(Hash::compute(&stripe), &stripe, 0).unwrap();
    old_server.save_batch_with_content(10, content.clone());
    old_server.upload_all().unwrap();
    let mut server = fleet.create_server(Epoch { generation: 1, number: 1 }.into(), None);

    for numbers in [[1, FIRST_ATTACHMENT], [1, FIRST_ATTACHMENT + 1]] {
        server.seal_stripes(numbers);
        server.upload_all().unwrap();
    }

    assert_eq!(fleet.list_stripes(), hash_stripes([0, 1, FIRST_ATTACHMENT, FIRST_ATTACHMENT + 1]));
}

#[test]
fn a_deleted_or_truncated_stripe_fails_the_verification_and_is_uploaded_again() {
    let fleet = Fleet::create();
    let mut server = start_uploaded_server(&fleet, None);
    let (bucket, name) = (fleet.open_bucket(), format_stripe_name(hash_stripes([0]).pop_first().unwrap()));
    for is_deleted in [true, false] {
        let result = if is_deleted {
            bucket.delete_objects(vec![name.clone()])
        } else {
            bucket.write_object((name.clone(), "a".into()))
        };
        assert!(result.is_ok() && fleet.verify_position().is_err());
        server.upload_all().unwrap();
        assert_eq!(fleet.verify_position().unwrap(), 1);
    }
}

#[test]
fn an_emptied_bucket_gets_every_stripe_before_its_next_state() {
    let fleet = Fleet::create();
    let mut server = start_uploaded_server(&fleet, None);
    server.uplink.state_interval = Duration::from_secs(3600);
    let bucket = fleet.open_bucket();
    for prefix in ["values", "log", "stripes"] {
        let names = bucket.list_objects(prefix, None).unwrap().into_iter().map(|(name, _)| format!("{prefix}/{name}"));
        bucket.delete_objects(names.collect()).unwrap();
    }
    server.edit_saved_log(|saved| saved.erasure_digest = Hash([1; 32]));

    assert!(matches!(server.upload_all(), Err(OffsiteError::LostState(_))));

    server.upload_all().unwrap();
    assert_eq!(fleet.verify_position().unwrap(), 1);
}

#[test]
fn the_formats_match_their_golden_bytes() {
    let create_offset = |batch, write| LogOffset { batch: BatchPosition(batch), write: WritePosition(write) };
    let mut pack = Pack::create_report(Hash([0xab; 32]), 3.into(), create_offset(5, 20), 1_800_000_000);
    (pack.name.start, pack.ciphertexts) = (create_offset(4, 18), vec!["ab".into()]);
    assert_eq!(pack.name.to_string(), "000000000000003-000000000005-000000000020-01800000000-4-18-abababab-00000000");
    assert_eq!(
        (
            PackName::parse(&pack.name.to_string()),
            hex::encode(pack.encode(&Keyring::new(DataKey([1; 32])), &Default::default()))
        ),
        (
            Some(pack.name),
            "014bccd01c83eded60ad79366c164b8672770c9861e6161c8bff7283a17f336f57298067c15303e0\
             788f94fe8d0a87543c9d37a0b70c9dafa266d63535adbc562d1b94d42f93cf52a29933c0ca0000"
                .into()
        )
    );

    let file = ValueFile::create_quarantine(BTreeSet::new(), BTreeSet::new());
    let state =
        State { file, sealed: pack.name.end, is_whole: false, revocations: Default::default(), erasure_digest: None };
    assert_eq!(
        state.get_name().format_object_name(),
        "values/000000000000000-000000000000-0-000000000000-00000000.records"
    );
    assert_eq!(
        hex::encode(state.encode()),
        format!("014d01{}343a280184b096422b04994b1c2fda3cd136a66f7f83f4fce19dd24104b76cbc05140000", "00".repeat(44))
    );
}
