//! Parses the path or URL of a backup.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use object_store::path::Path as ObjectPath;
use reqwest::Url;

use super::objects::{LOG_PREFIX, StateName, VALUE_PREFIX};
use crate::copy::value_directory::ValueDirectory;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BucketUrl {
    S3 { bucket: String, prefix: ObjectPath },
    File(PathBuf),
}

impl FromStr for BucketUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const EXPECTATION: &str = "expected a URL of the form s3://BUCKET/PREFIX or file:///PATH";
        let url = Url::parse(text).ok().filter(|_| text.contains("://")).ok_or(EXPECTATION)?;
        if url.query().or(url.fragment()).or(url.password()).is_some() || !url.username().is_empty() {
            return Err(format!("{EXPECTATION}, without a query or user; the keys are environment variables"));
        }
        match (url.scheme(), url.host_str(), url.port()) {
            ("s3", Some(bucket), None) if !bucket.is_empty() => {
                let prefix = ObjectPath::from_url_path(url.path()).map_err(|error| error.to_string())?;
                Ok(Self::S3 { bucket: bucket.to_owned(), prefix })
            }
            ("s3", _, Some(_)) => Err(format!("{EXPECTATION}; the host and port belong in AWS_ENDPOINT_URL")),
            ("file", None, _) if url.path() != "/" => {
                url.to_file_path().map(Self::File).map_err(|()| EXPECTATION.into())
            }
            _ => Err(EXPECTATION.into()),
        }
    }
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
            Self::File(path) => write!(formatter, "file://{}", path.display()),
        }
    }
}

/// An existing directory counts by what it holds, whether a path or a `file://` URL names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BackupLocation {
    Directory(PathBuf),
    Bucket(BucketUrl),
}

impl BackupLocation {
    pub fn get_directory(&self) -> Option<&Path> {
        if let Self::Directory(path) = self { Some(path) } else { None }
    }
}

impl TryFrom<PathBuf> for BackupLocation {
    type Error = String;

    fn try_from(path: PathBuf) -> Result<Self, String> {
        let text = path.to_string_lossy();
        if text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/')) {
            return Ok(match text.parse()? {
                BucketUrl::File(path) if ValueDirectory::list_names(&path).is_ok_and(|names| !names.is_empty()) => {
                    Self::Directory(path)
                }
                url => Self::Bucket(url),
            });
        }
        // A shell or a configuration tool has collapsed the slashes of a URL.
        if ["s3:", "file:"].iter().any(|scheme| text.starts_with(scheme)) {
            return Err("expected two slashes after the scheme of the URL".into());
        }
        if has_signed_values(&path) {
            return Ok(Self::Bucket(BucketUrl::File(std::path::absolute(path).map_err(|error| error.to_string())?)));
        }
        Ok(Self::Directory(path))
    }
}

impl fmt::Display for BackupLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Bucket(url) => url.fmt(formatter),
        }
    }
}

/// Returns whether `directory` holds the objects of an off-site backup.
pub(in crate::copy) fn has_signed_values(directory: &Path) -> bool {
    let has_object = |prefix, is_object: fn(&str) -> bool| {
        let mut entries = directory.join(prefix).read_dir().into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_str().is_some_and(is_object))
    };
    has_object(VALUE_PREFIX, |name| StateName::parse(name).is_some())
        || has_object(LOG_PREFIX, |name| super::PackName::parse(name).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_url_names_a_bucket() {
        let parse_location = |text: &str| BackupLocation::try_from(PathBuf::from(text));
        for (text, expected) in
            [("S3://fleet/sites/north/", "s3://fleet/sites/north"), ("file:///a%20b", "file:///a b")]
        {
            assert!(matches!(parse_location(text), Ok(BackupLocation::Bucket(url)) if url.to_string() == expected));
        }
        assert_eq!(parse_location("backups/a://b"), Ok(BackupLocation::Directory("backups/a://b".into())));
        let invalid_urls = ["s3://", "s3:/fleet", "s3:///north", "s3://key:secret@fleet", "s3://host:9000/fleet"];
        for text in invalid_urls.into_iter().chain(["s3://fleet/a//b", "file://relative/path", "file://", "gs://fleet"])
        {
            assert!(parse_location(text).is_err(), "{text}");
        }
    }
}
