//! Enrols, saves a write and survives the loss of the server. Arguments: INVITATION DATA_DIRECTORY PROBE_ADDRESSES
//!
//! The test `system::bindings` runs this program, built for Android, and performs each action that it prints.

use std::error::Error;
use std::time::Duration;

use pallas_device::{ConnectionState, Consistency, Credential, DataKey, Device, DeviceOptions, OpenError};

const TIMEOUT: Duration = Duration::from_secs(240);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, credential_path, data_directory, addresses] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected three arguments".into());
    };
    let mut options = DeviceOptions::new(Credential::load_any_role(credential_path.as_ref())?, data_directory);
    options.network.multicast = false;
    options.network.probe_addresses = addresses.split(',').map(str::parse).collect::<Result<_, _>>()?;
    if cfg!(target_os = "android") {
        assert!(matches!(Device::open(options.clone()).await, Err(OpenError::MissingEncryptionKey)));
    }
    options.encryption_key = Some(DataKey(rand::random()));
    let device = Device::open(options.clone()).await?;
    assert!(matches!(Device::open(options.clone()).await, Err(OpenError::DataDirectory(_))));
    let write_id = device.put("stock", "ors", r#"{"count":10}"#).await?;
    assert!(device.wait_saved(write_id, TIMEOUT).await?.is_some());

    let mut status = device.get_status();
    println!("kill-server");
    while status.state != ConnectionState::Offline {
        status = device.wait_status_change(&status).await?;
    }
    let write_id = device.increment("stock", "ors", r#"{"count":-3}"#).await?;
    device.close().await;
    let device = Device::open(options).await?;
    device.notify_network_change().await?;

    println!("start-spare");
    assert!(device.wait_saved(write_id, TIMEOUT).await?.is_some());
    assert!(device.get_status().epoch > status.epoch);
    let record = device.get("stock", "ors", Consistency::Confirmed).await?.value.ok_or("the record is missing")?;
    assert_eq!(record.value, r#"{"count":7}"#);
    device.close().await;
    Ok(())
}
