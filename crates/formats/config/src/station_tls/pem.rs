//! Splits a file into its PEM sections, and accounts for every line outside them.

use std::fmt::Display;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

/// No word of prose is this long, and every line of a section's body but the last is longer.
const BASE64_RUN_MIN: usize = 60;

/// A section that went unnoticed could be a list of revocations. So this forgives what joining files
/// or pasting them does: a missing end of line, a byte order mark in the middle, and indented lines.
pub(super) fn tidy(text: &str) -> String {
    let text = text.replace("-----BEGIN", "\n-----BEGIN");
    text.lines().flat_map(|line| [line.trim(), "\n"]).collect()
}

pub(super) fn sections<T: PemObject>(text: &str) -> Result<Vec<T>, String> {
    T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().map_err(damaged)
}

pub(super) fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, String> {
    let none = "it has no certificate in PEM form; convert one with `openssl x509 -inform der`";
    Some(sections(text)?).filter(|it| !it.is_empty()).ok_or(none.into())
}

/// Checks that a tidy `text` has only certificates, lists of revocations, and words for people.
pub(super) fn check_all_read(text: &str) -> Result<(), String> {
    if text.contains(|c: char| c == char::REPLACEMENT_CHARACTER || c < '\t') {
        return Err(
            "a part of it is not text in UTF-8, and may be a list of revocations; convert a \
                    .crl file with `openssl crl -inform der`, and a certificate with `openssl x509 \
                    -inform der`"
                .into(),
        );
    }
    let mut is_inside = false;
    for line in text.lines().map(|line| line.trim_end_matches('\u{feff}')) {
        let is_base64 = |c: char| c.is_ascii_alphanumeric() || c == '+' || c == '/';
        let looks_encoded = line.len() >= BASE64_RUN_MIN && line.chars().all(is_base64);
        match line {
            "-----BEGIN CERTIFICATE-----" | "-----BEGIN X509 CRL-----" if !is_inside => {
                is_inside = true;
            }
            "-----END CERTIFICATE-----" | "-----END X509 CRL-----" if is_inside => {
                is_inside = false
            }
            _ if is_marker(line) || looks_encoded && !is_inside => {
                let shown = qgate_text::printable(&line[..line.floor_char_boundary(40)]);
                return Err(format!(
                    "the line \"{shown}\" belongs to no whole CERTIFICATE or X509 CRL; convert that \
                     part to one of those, or remove it"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether a line looks like the start or the end of a section, even after a word processor has
/// changed its dashes. A remark may have the same words, as in `subject=CN = BACKEND CA`.
fn is_marker(line: &str) -> bool {
    let is_dash = |c: char| matches!(c, '-' | '\u{2010}'..='\u{2015}' | '\u{2212}');
    ["BEGIN ", "END "].iter().flat_map(|word| line.match_indices(word)).any(|(start, _)| {
        let before = line[..start].trim_end();
        let lead = before.trim_end_matches(is_dash);
        let is_in_a_word = before.len() - lead.len() < 2 && lead.ends_with(char::is_alphanumeric);
        lead.len() < before.len() && !is_in_a_word
    })
}

pub(super) fn damaged(why: impl Display) -> String {
    format!("a part of it is damaged: {why}")
}
