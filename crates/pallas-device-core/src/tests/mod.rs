//! Tests of the client against a server that answers only when a test says so.

mod backlogs;
mod branches;
mod costs;
mod damage;
mod deletions;
mod erasure;
mod fixture;
mod following;
mod full_store;
mod held_attachments;
mod index_pages;
mod packs;
mod power_loss;
mod provisional;
mod read_marks;
mod reads;
mod reports;
mod schemas;
mod snapshots;
mod subscriptions;
mod upgrades;
mod versions;
mod writes;
