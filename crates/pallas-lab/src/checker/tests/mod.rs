//! Scripted records: each check must catch a planted violation, and must accept the nearest legal history.

mod attachments;
mod corruption;
mod devices;
mod epochs;
mod exactly_once;
mod ideal_site;
mod lists;
mod preload;
mod reads;
mod record;
mod script;
mod streams;

use self::script::*;
use crate::checker::*;
use crate::workload::Operation::{Delete, Increment, Patch, Put};
