//! Compares the store with a model that keeps the whole log in a vector.

mod bulk_load;
mod damage;
mod dictionaries;
pub(super) mod fixture;
mod indexes;
mod queries;
mod recovery;
mod roles;
mod segments;
mod writes;
