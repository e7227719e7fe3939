//! The settings that every outgoing HTTP request shares.

use std::error::Error;
use std::time::Duration;
use std::{io, iter};

use reqwest::Url;
use reqwest::blocking::Client;
use reqwest::redirect::Policy;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A client for the server at `url`. It trusts the machine's authorities, and follows no redirect.
pub(crate) fn client(url: &Url, silence_max: Duration) -> io::Result<Client> {
    let client = Client::builder().redirect(Policy::none()).connect_timeout(CONNECT_TIMEOUT);
    // A machine that has no authorities can still speak plain HTTP.
    let client = if url.scheme() == "http" { client.tls_certs_only([]) } else { client };
    client.timeout(silence_max).build().map_err(cause)
}

/// Why a request failed. The error's own words have only its URL, which may hold a secret.
pub(crate) fn cause(error: reqwest::Error) -> io::Error {
    let error: &dyn Error = &error.without_url();
    let root = iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
    io::Error::other(format!("{root}{}", certificate_cure(root)))
}

/// What to do about a certificate that OpenSSL makes by default and rustls refuses. rustls gives
/// these flaws only as the names that its verifier has for them.
pub(crate) fn certificate_cure(error: &dyn Error) -> &'static str {
    match error.to_string() {
        text if text.contains("CaUsedAsEndEntity") => {
            "; the server shows an authority's certificate as its own, so make a self-signed one \
             with `-addext basicConstraints=CA:FALSE`, or have an authority sign one"
        }
        text if text.contains("UnsupportedCertVersion") => {
            "; make the certificate again in version 3, as any extension such as subjectAltName does"
        }
        _ => "",
    }
}
