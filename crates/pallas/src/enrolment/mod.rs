//! Bulk enrolment: from a list of device names to a printable sheet of invitations.

pub mod device_list;
pub mod sheet;
