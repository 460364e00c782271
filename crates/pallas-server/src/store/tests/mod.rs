//! Compares the store with a model that keeps the whole log in a vector.

mod bulk_load;
mod fixture;
mod indexes;
mod queries;
mod recovery;
mod segments;
mod writes;
