//! Tests that run whole sites of real `pallas` processes, through the command line and the HTTP APIs.

mod answers;
mod bad_input;
mod branches;
mod compatibility;
mod copies;
mod device_damage;
mod device_faults;
mod device_library;
mod device_openapi;
mod device_sleep;
mod device_upgrade;
mod enrolment;
mod forced_recovery;
mod handover;
mod harness;
mod import_export;
mod quick_start;
mod readiness;
mod rebuild;
mod server_disk;
mod server_faults;
mod space;
mod status;
mod system;
mod wrong_peers;
