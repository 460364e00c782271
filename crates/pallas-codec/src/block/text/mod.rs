//! The structure of scalar text: a template of literal words with typed fields.
//!
//! `Patient/0b6e…c1 seen 2024-03-01` is the template `Patient/<uuid> seen <date>` and two field values. Rendering
//! and parsing a field are part of the format. Recognizing fields and splitting words are the encoder's choice.

pub mod field;
pub mod identifier;
pub mod number;
pub mod recognizer;
pub mod timestamp;
pub mod words;
