//! The language of a requested page, on a server and on a device.

use axum::Extension;
use axum::extract::rejection::ExtensionRejection;
use axum::extract::{FromRequestParts, Query};
use axum::http::header::ACCEPT_LANGUAGE;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use pallas_status::language::{Catalogues, Language};
use pallas_status::page::{PageContext, STATIC_HEADERS, render_staff_card};
use serde::Deserialize;

/// The choice of `?lang=`, or else of `Accept-Language`, among the router's `Extension<Catalogues>`.
pub struct PageLanguage {
    language: Language,
    catalogues: Catalogues,
}

#[derive(Deserialize)]
struct PageParameters {
    lang: String,
}

impl PageLanguage {
    pub fn create_context(&self) -> PageContext<'_> {
        PageContext::with_links(&self.language, &self.catalogues)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for PageLanguage {
    type Rejection = ExtensionRejection;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Self::Rejection> {
        let Extension(catalogues) = Extension::<Catalogues>::from_request_parts(parts, state).await?;
        let parameters = Query::<PageParameters>::try_from_uri(&parts.uri).ok();
        let requested = parameters.and_then(|parameters| catalogues.find_language(&parameters.lang));
        let preferences = parts.headers.get(ACCEPT_LANGUAGE).and_then(|value| value.to_str().ok());
        let language = requested.unwrap_or_else(|| catalogues.select_language(preferences.unwrap_or_default())).clone();
        Ok(Self { language, catalogues })
    }
}

pub async fn get_staff_card(language: PageLanguage) -> impl IntoResponse {
    (STATIC_HEADERS, render_staff_card(language.create_context()))
}
