//! Two copies of a device's disk image, which take turns in one data directory so that it keeps its creation time.

use std::fs;
use std::path::Path;

use pallas_net::files::list_directory;
use serde_json::json;

use crate::harness::{Node, Site};

fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    list_directory(destination).unwrap().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    for path in list_directory(source).unwrap() {
        fs::copy(&path, destination.join(path.file_name().unwrap())).unwrap();
    }
}

/// Restarts `device` on the files of `image`, patches one member, and stores the files in `image` again.
fn patch_on_image(device: &mut Node, image: &Path, allergy: u32) -> String {
    copy_files(image, &device.data_directory);
    device.start();
    let receipt = device.save_write("PATCH", "patients/1", &json!({"allergy": allergy}));
    // The reply about the store tag precedes the receipt of a later write.
    device.save_write("PUT", &format!("barriers/{allergy}"), &json!({}));
    device.kill();
    copy_files(&device.data_directory, image);
    receipt["outcome"].as_str().unwrap().to_owned()
}

#[test]
fn a_disk_image_of_a_store_is_another_author() {
    let (mut site, mut primary, _devices) = Site::start(7);
    let mut device = site.start_device("");
    device.save_write("PUT", "patients/1", &json!({}));
    device.kill();
    let [first, second] = ["first-image", "second-image"].map(|name| site.get_path(name));
    [&first, &second].into_iter().for_each(|image| copy_files(&device.data_directory, image));

    assert_eq!(patch_on_image(&mut device, &first, 1), "applied");
    assert_eq!(patch_on_image(&mut device, &first, 2), "applied");
    assert_eq!(patch_on_image(&mut device, &second, 3), "overwrote");
    primary.kill();
    primary.start();
    assert_eq!(patch_on_image(&mut device, &first, 4), "overwrote");

    // Each copy now has a tag of its own.
    assert_eq!(patch_on_image(&mut device, &second, 5), "overwrote");
    assert_eq!(patch_on_image(&mut device, &second, 6), "applied");
}
