//! The server side of the admin socket, with one thread for each client.

use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{io, thread};

use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::status::archive::{Advice, ReadinessReport, Verdict};
use serde::Serialize;

use super::branches::Branches;
use super::connection::ClientConnection;
use super::corrections::{resolve_conflicts, select_writes};
use super::erasure::Eraser;
use super::error::Result;
use super::forced_recovery::{apply_order, create_request};
use super::format_level::raise_format_level;
use super::import::Importer;
use super::local_salvage::LocalSalvage;
use super::message::{AdminRequest, read_message, write_message};
use super::reads::StoreReader;
use super::record_history::{compare_changes, is_value_logged, list_fingerprints, read_values, summarize_records};
use super::rekey::apply_rekey_order;
use super::restore_policy::set_restore_policy;
use super::revocation;
use super::serving::ServingServer;
use super::socket::bind_socket;
use super::transfer_keys::{SIGNATURE_DOMAIN, decrypt_file_key, get_identity};
use crate::archive::ArchiveExecutor;
use crate::copy::CopyWriter;
use crate::copy::backup::source::BackupSource;
use crate::handle::ServerHandle;
use crate::store::{HistoryScan, RecordStore};

#[derive(Clone)]
pub(crate) struct AdminService {
    importer: Importer,
    eraser: Eraser,
    branches: Branches,
    archive: ArchiveExecutor,
    copy: CopyWriter,
    backup: BackupSource,
    server: ServerHandle,
    runtime: tokio::runtime::Handle,
    reader: StoreReader,
}

impl AdminService {
    pub fn new(
        store: Arc<RecordStore>,
        archive: ArchiveExecutor,
        copy: CopyWriter,
        backup: BackupSource,
        merge_policy: MergePolicy,
        server: ServerHandle,
    ) -> Self {
        Self {
            backup,
            reader: StoreReader::new(store.clone(), copy.clone(), server.clone()),
            eraser: Eraser::new(store.clone(), copy.clone(), ServingServer::new(server.clone())),
            branches: Branches { store: store.clone(), server: ServingServer::new(server.clone()) },
            importer: Importer::new(store, archive.clone(), merge_policy),
            archive,
            copy,
            server,
            runtime: tokio::runtime::Handle::current(),
        }
    }

    fn check_readiness(&self) -> Result<ReadinessReport> {
        // It is read first, because the archive reports the salvage from the time at which this turns false.
        let has_unrecorded_seed = self.copy.has_unrecorded_seed.load(Ordering::Relaxed);
        let mut report = self.archive.check_readiness()?;
        if has_unrecorded_seed && report.verdict == Verdict::Ready {
            (report.verdict, report.advice) = (Verdict::AtRisk, vec![Advice::AwaitSalvage]);
        }
        Ok(report)
    }

    pub fn start_listener(self, data_directory: &Path) -> io::Result<()> {
        let listener = bind_socket(data_directory)?;
        let eraser = self.eraser.clone();
        thread::Builder::new().name("erasure".into()).spawn(move || eraser.run_sweeps())?;
        let salvage = LocalSalvage::new(self.copy.clone(), self.server.clone());
        thread::Builder::new().name("local-salvage".into()).spawn(move || salvage.run_checks())?;
        thread::Builder::new().name("admin".into()).spawn(move || {
            for stream in listener.incoming().flatten() {
                let mut service = self.clone();
                thread::spawn(move || {
                    let Err(error) = service.serve_client(&stream);
                    tracing::debug!(%error, "an admin connection ended");
                });
            }
        })?;
        Ok(())
    }

    fn serve_client(&mut self, stream: &UnixStream) -> io::Result<std::convert::Infallible> {
        let stream = &ClientConnection { stream, server: self.server.clone(), runtime: self.runtime.clone() };
        let mut bulk_load = None;
        let mut history_scan = HistoryScan::new(Default::default(), Default::default(), Default::default());
        loop {
            // An open bulk load blocks live writes, so a stalled client must not keep it.
            stream.set_timeouts(bulk_load.is_some())?;
            match read_message(stream)? {
                AdminRequest::FindDevices { name } => {
                    send_response(stream, self.runtime.block_on(revocation::find_devices(&self.server, &name)))
                }
                AdminRequest::RevokeKey(revocation) => {
                    send_response(stream, self.runtime.block_on(revocation::revoke_key(&self.server, *revocation)))
                }
                AdminRequest::ApplyRekeyOrder(order) => {
                    send_response(stream, self.runtime.block_on(apply_rekey_order(&self.server, order)))
                }
                AdminRequest::RaiseFormatLevel => {
                    send_response(stream, self.runtime.block_on(raise_format_level(&self.server)))
                }
                AdminRequest::SetRestorePolicy(policy) => {
                    send_response(stream, set_restore_policy(&self.archive, &self.server, &self.runtime, policy))
                }
                AdminRequest::StageWrites(writes) => {
                    let result = self.branches.check_import(&writes).inspect_err(|_| bulk_load = None);
                    send_response(
                        stream,
                        result.and_then(|()| self.importer.stage_writes(&mut bulk_load, writes, false)),
                    )
                }
                AdminRequest::StageInformedWrites(writes) => {
                    send_response(stream, self.importer.stage_writes(&mut bulk_load, writes, true))
                }
                AdminRequest::SelectWrites(selection) => {
                    send_response(stream, self.reader.read_store(|store| select_writes(store, &selection)))
                }
                AdminRequest::ReadHistories(keys) => {
                    send_response(stream, self.reader.read_store(|store| store.read_histories(&keys)))
                }
                AdminRequest::ListDescriptorKeys(key) => {
                    send_response(stream, self.reader.read_store(|store| store.list_descriptor_keys(&key)))
                }
                AdminRequest::ResolveConflicts { epoch, positions } => {
                    let Branches { server, store } = &self.branches;
                    send_response(stream, resolve_conflicts(server, store, epoch, positions))
                }
                AdminRequest::CommitStagedWrites(layout) => {
                    let result = self.importer.commit_staged_writes(bulk_load.take(), layout);
                    // No batch holds these writes, so the server's disk has them only with the new register value.
                    self.copy.flush();
                    send_response(stream, result)
                }
                AdminRequest::RunQuery(query) => {
                    send_response(stream, self.reader.read_store(|store| store.run_query(&query, &[])))
                }
                AdminRequest::SummarizeRecords(keys) => {
                    send_response(stream, self.reader.read_store(|store| summarize_records(store, &keys)))
                }
                AdminRequest::ListFingerprints(keys) => {
                    send_response(stream, self.reader.read_store(|store| list_fingerprints(store, &keys)))
                }
                AdminRequest::ReadValues(keys) => {
                    send_response(stream, self.reader.read_store(|store| read_values(store, &keys)))
                }
                AdminRequest::CheckLoggedValues(changes) => {
                    let check_values = |store: &RecordStore| -> std::result::Result<Vec<_>, _> {
                        changes.iter().map(|change| is_value_logged(store, change)).collect()
                    };
                    send_response(stream, self.reader.read_store(check_values))
                }
                AdminRequest::CompareChanges(changes) => {
                    send_response(stream, self.reader.read_store(|store| compare_changes(store, &changes)))
                }
                AdminRequest::StartHistoryScan { filter, after, last_position } => {
                    history_scan = HistoryScan::new(filter, after, last_position);
                    send_response(stream, Ok(()))
                }
                AdminRequest::ReadHistoryPage => {
                    send_response(stream, self.reader.read_store(|store| history_scan.read_page(store)))
                }
                AdminRequest::BeginExport => send_response(stream, self.reader.begin_export()),
                AdminRequest::TakeCopySnapshot { damaged_stripes } => {
                    send_response(stream, self.backup.take_snapshot(damaged_stripes).map_err(Into::into))
                }
                AdminRequest::CreateOffsiteUpdate { damaged_stripes } => {
                    send_response(stream, self.backup.create_offsite_update(damaged_stripes).map_err(Into::into))
                }
                AdminRequest::CheckReadiness => send_response(stream, self.check_readiness()),
                AdminRequest::BeginErasure { order, is_dry_run } => {
                    send_response(stream, self.eraser.begin_erasure(*order, is_dry_run))
                }
                AdminRequest::CompleteErasures => {
                    let progress = self.archive.complete_erasures();
                    send_response(stream, self.eraser.delete_salvaged_states().and_then(|count| Ok((progress?, count))))
                }
                AdminRequest::AdoptBranches(options) => send_response(stream, self.branches.adopt_branches(options)),
                AdminRequest::CloseBranches => send_response(stream, self.branches.close_branches()),
                AdminRequest::RequireClosedBranches => send_response(stream, self.branches.require_closed_branches()),
                AdminRequest::GetIdentity => {
                    // Only a serving server knows the site's current key.
                    let epoch = self.branches.server.get_serving_epoch();
                    send_response(stream, epoch.map(|_| get_identity(&self.backup.credential, &self.copy.keyring)))
                }
                AdminRequest::SignTransferMessage(message) => {
                    send_response(stream, Ok(self.backup.credential.signing_key().sign(SIGNATURE_DOMAIN, &message)))
                }
                AdminRequest::DecryptFileKey { key, sender } => {
                    send_response(stream, Ok(decrypt_file_key(&self.copy.keyring, &key, sender)))
                }
                AdminRequest::RunDrill => send_response(stream, self.archive.run_drill().map_err(Into::into)),
                AdminRequest::GetStatus => {
                    send_response(stream, self.runtime.block_on(self.server.get_status()).map_err(Into::into))
                }
                AdminRequest::CreateRecoveryRequest => {
                    send_response(stream, self.runtime.block_on(create_request(&self.server, &self.copy)))
                }
                AdminRequest::ForceRecovery(order) => {
                    send_response(stream, self.runtime.block_on(apply_order(&self.server, *order)))
                }
            }?;
        }
    }
}

fn send_response(stream: &ClientConnection<'_>, result: Result<impl Serialize>) -> io::Result<()> {
    write_message(stream, &result)
}
