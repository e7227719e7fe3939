//! The certificates of Modbus/TCP Security: whom a plant trusts, and what a node shows its stations.

use std::collections::HashSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};
use x509_parser::asn1_rs::{FromDer, Oid, Utf8String, oid};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;

use crate::Plant;
use crate::pedigree::{Pedigrees, mark, pedigree};
use crate::revision::Revision;

/// The extension that holds a station's role.
const ROLE: Oid<'static> = oid!(1.3.6.1.4.1.50316.802.1);
/// A header and 512 bytes. Stations may ask for records no longer than that, and rustls can't agree
/// to it, so none ever is.
const RECORD_LEN_MAX: usize = 5 + 512;
/// rustls follows no longer chain, and each certificate adds to each write's message to the leader.
const CHAIN_LEN_MAX: usize = 16;

/// A node's certificates, its own first, and its key.
pub type NodeCertificate = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// The authorities and the lists of revoked certificates in a plant's `station_ca`.
#[derive(Debug)]
pub struct StationTrust {
    text: String,
    verifier: Arc<dyn ClientCertVerifier>,
    authorities: Vec<Authority>,
    /// The issuer and the serial number of each revoked certificate.
    revoked: HashSet<[Vec<u8>; 2]>,
    pedigrees: Arc<Pedigrees>,
}

/// rustls ignores a listed authority's dates, and doesn't say which one it has gone by.
#[derive(Debug)]
struct Authority {
    /// Its name and its key, which a renewal keeps.
    identity: [Vec<u8>; 2],
    expires_us: i64,
    /// It trusts no other.
    verifier: Arc<dyn ClientCertVerifier>,
}

/// All that a node needs for handshakes with stations.
#[derive(Debug)]
pub struct StationTls {
    /// Whom it lets in.
    pub trust: StationTrust,
    /// The same with its own certificate.
    pub server: Arc<ServerConfig>,
}

/// What a station's certificates say.
#[derive(Debug, PartialEq, Eq)]
pub struct StationCertificate {
    /// Its common name, or else whatever names it, in at most 255 bytes.
    pub name: String,
    /// This is empty if it has none.
    pub role: String,
    /// The first microsecond of Unix time in which one of them has expired.
    pub expires_us: i64,
    /// The same for its authority.
    pub vouched_until_us: i64,
    /// The marks of its authority and of each certificate that could be revoked. Another node can
    /// [judge](Pedigrees) it by those, without checking a signature.
    pub pedigree: Box<[u8]>,
}

/// Why a file of certificates can't be used.
#[derive(Debug, thiserror::Error)]
#[error("can't use {}: {why}", path.display())]
pub struct CertificateFileError {
    path: PathBuf,
    why: String,
}

impl StationTrust {
    /// Reads the plant's `station_ca`, if it has one.
    pub fn load(plant: &Plant) -> Result<Option<Self>, CertificateFileError> {
        let load = |path| Self::parse(read(path)?).map_err(at(path));
        plant.station_ca.as_deref().map(load).transpose()
    }

    /// Those of the `station_ca` that the `plant` of a `revision` names.
    pub fn pedigrees_in(
        revision: &Revision,
        plant: &Plant,
    ) -> Result<Arc<Pedigrees>, CertificateFileError> {
        let Some(path) = &plant.station_ca else { return Ok(Arc::default()) };
        let text = tidy(&revision.files().text(path).unwrap_or_default());
        Ok(Self::parse(text).map_err(at(path))?.pedigrees)
    }

    /// What a leader needs of it.
    pub fn pedigrees(&self) -> &Arc<Pedigrees> {
        &self.pedigrees
    }

    /// The microsecond of Unix time in which the last authority that accepts these certificates
    /// expires, if any accepts them. The station's own is first.
    pub fn vouches_until_us(&self, chain: &[CertificateDer<'_>]) -> Option<i64> {
        self.authority_of(chain).map(|it| it.expires_us)
    }

    fn authority_of(&self, chain: &[CertificateDer<'_>]) -> Option<&Authority> {
        let (own, rest) = chain.split_first()?;
        let accepts =
            |it: &&Authority| it.verifier.verify_client_cert(own, rest, UnixTime::now()).is_ok();
        self.authorities.iter().filter(accepts).max_by_key(|it| it.expires_us)
    }

    /// Whether `other` admits a certificate that this doesn't.
    pub(crate) fn is_narrower_than(&self, other: &Self) -> bool {
        let is_kept =
            |old: &Authority| self.authorities.iter().any(|it| it.identity == old.identity);
        let lists =
            |trust: &Self, name: &[u8]| trust.authorities.iter().any(|it| it.identity[0] == name);
        let is_new = |name: &[u8]| lists(self, name) && !lists(other, name);
        !other.authorities.iter().all(is_kept)
            || self.revoked.difference(&other.revoked).any(|[issuer, _]| !is_new(issuer))
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    pub(crate) fn parse(text: String) -> Result<Self, String> {
        if text.contains("PRIVATE KEY-----") {
            return Err("it has a private key, and every node and revision gets this file; keep \
                        only certificates in it"
                .into());
        }
        let lists = sections::<CertificateRevocationListDer<'_>>(&text)?;
        let (revoked, mut authorities) = (revocations(&lists)?, Vec::new());
        let listed = certificates(&text)?;
        let all = listed.iter().map(|it| Ok(X509Certificate::from_der(it).map_err(damaged)?.1));
        let all = all.collect::<Result<Vec<_>, String>>()?;
        for (authority, parsed) in listed.iter().zip(&all) {
            // Whatever is listed is trusted as it stands, even if its root has revoked it.
            let (subject, root) = (parsed.subject(), parsed.issuer());
            if subject != root && all.iter().any(|it| it.subject() == root) {
                return Err(format!(
                    "{subject} is listed beside {root}, which signed it, so it could neither expire \
                     nor be revoked; remove it here, and have its stations send it with their own"
                ));
            }
            // Its owner could sign certificates with any role.
            if !parsed.is_ca() {
                return Err(format!(
                    "{subject} is no authority; list the one that signed it instead"
                ));
            }
            authorities.push(Authority {
                identity: [subject.as_raw().into(), parsed.public_key().raw.into()],
                expires_us: expires_us(parsed),
                verifier: verifier(std::slice::from_ref(authority), &lists)?,
            });
        }
        let pedigrees = Arc::new(Pedigrees {
            authorities: authorities.iter().map(|it| mark(&it.identity)).collect(),
            revoked: revoked.iter().map(mark).collect(),
        });
        Ok(Self { verifier: verifier(&listed, &lists)?, authorities, revoked, pedigrees, text })
    }
}

impl PartialEq for StationTrust {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl StationTls {
    /// The file in the key folder with the key and the certificates that `node` shows its stations.
    pub fn file_of(node: &str) -> String {
        format!("{node}.tls.pem")
    }

    /// Where `node` looks for it. That is never among a revision's keys.
    pub fn path_of(plant: &Plant, node: &str) -> PathBuf {
        plant.secrets.as_ref().unwrap_or(&plant.keys).join(Self::file_of(node))
    }

    /// Reads what `node` needs, if the plant has a `station_ca`. Without a [file](Self::file_of) it
    /// shows the certificate that it makes for itself.
    pub fn load(
        plant: &Plant,
        node: &str,
        self_made: impl FnOnce() -> Result<NodeCertificate, String>,
    ) -> Result<Option<Self>, CertificateFileError> {
        let Some(trust) = StationTrust::load(plant)? else { return Ok(None) };
        let path = &Self::path_of(plant, node);
        let own = if path.exists() { parse_own(&read(path)?) } else { self_made() };
        let (chain, key) = own.map_err(at(path))?;
        let mut server = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_protocol_versions(&[&rustls::version::TLS13, &rustls::version::TLS12])
            .expect("the provider has both")
            .with_client_cert_verifier(trust.verifier.clone())
            .with_single_cert(chain, key)
            .map_err(|why| {
                at(path)(format!("{why}; its first certificate must be that of its key"))
            })?;
        // A resumed session would skip the check of its certificate.
        (server.session_storage, server.send_tls13_tickets) =
            (Arc::new(NoServerSessionStorage {}), 0);
        server.max_fragment_size = Some(RECORD_LEN_MAX);
        Ok(Some(Self { trust, server: server.into() }))
    }
}

impl StationCertificate {
    /// Reads a chain that `trust` has accepted. The station's own certificate is first.
    pub fn parse(chain: &[CertificateDer<'_>], trust: &StationTrust) -> Result<Self, &'static str> {
        if chain.len() > CHAIN_LEN_MAX {
            return Err("it comes with too many others");
        }
        let authority = trust.authority_of(chain).ok_or("no authority vouches for it")?;
        let parsed = chain.iter().map(|it| X509Certificate::from_der(it).ok().map(|(_, it)| it));
        let chain = parsed.collect::<Option<Vec<_>>>().unwrap_or_default();
        let own = chain.first().ok_or("it can't be read")?;
        let role = match own.get_extension_unique(&ROLE).or(Err("it has two roles"))? {
            None => String::new(),
            Some(extension) => match Utf8String::from_der(extension.value) {
                Ok(([], role)) if role.as_ref().len() <= u8::MAX.into() => role.string(),
                _ => return Err("its role is no UTF8String of up to 255 bytes"),
            },
        };
        let mut name = name_of(own);
        name.truncate(name.floor_char_boundary(u8::MAX.into()));
        // A station may send along an old one of its authority's, which the check has passed over.
        let used = chain.iter().filter(|it| it.validity().is_valid()).chain([own]);
        // No list revokes a root, whose serial number may well be a station's too.
        let revocable = used.clone().filter(|&it| it == own || it.subject() != it.issuer());
        let marks = revocable.map(|it| mark(&[it.issuer().as_raw(), it.raw_serial()]));
        Ok(Self {
            name,
            role,
            expires_us: used.map(expires_us).fold(i64::MAX, i64::min),
            vouched_until_us: authority.expires_us,
            pedigree: pedigree(mark(&authority.identity), marks.collect()),
        })
    }
}

fn expires_us(certificate: &X509Certificate<'_>) -> i64 {
    (certificate.validity().not_after.timestamp() + 1) * 1_000_000
}

fn verifier(
    authorities: &[CertificateDer<'static>],
    lists: &[CertificateRevocationListDer<'static>],
) -> Result<Arc<dyn ClientCertVerifier>, String> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|it| roots.add(it.clone())).map_err(damaged)?;
    WebPkiClientVerifier::builder_with_provider(roots.into(), default_provider().into())
        .with_crls(lists.iter().cloned())
        .allow_unknown_revocation_status()
        .build()
        .map_err(|why| format!("{why}; a list of revocations must be of version 2, with a number"))
}

fn name_of(certificate: &X509Certificate<'_>) -> String {
    let subject = certificate.subject();
    let others = certificate.subject_alternative_name().ok().flatten();
    let host = others.iter().flat_map(|it| &it.value.general_names).find_map(|it| match *it {
        GeneralName::DNSName(name) | GeneralName::URI(name) => Some(name),
        _ => None,
    });
    match subject.iter_common_name().last().and_then(|it| it.as_str().ok()).or(host) {
        Some(name) => name.to_owned(),
        None if subject.iter().next().is_some() => subject.to_string(),
        None => format!("serial {}", certificate.raw_serial_as_string()),
    }
}

/// Only an authority's first list would be read, so a newer one that was appended would revoke nothing.
fn revocations(
    lists: &[CertificateRevocationListDer<'_>],
) -> Result<HashSet<[Vec<u8>; 2]>, String> {
    let (mut issuers, mut revoked) = (HashSet::new(), HashSet::new());
    for list in lists {
        let list = x509_parser::parse_x509_crl(list).map_err(damaged)?.1;
        let issuer = list.issuer();
        if !issuers.insert(issuer.to_string()) {
            return Err(format!("{issuer} has two lists of revocations; keep only the newest"));
        }
        let serials = list.iter_revoked_certificates().map(|it| it.raw_serial());
        revoked.extend(serials.map(|serial| [issuer.as_raw().into(), serial.into()]));
    }
    Ok(revoked)
}

fn parse_own(text: &str) -> Result<NodeCertificate, String> {
    let key = sections(text)?.pop().ok_or("it has no private key, or one with a password")?;
    Ok((certificates(text)?, key))
}

fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, String> {
    let none = "it has no certificate in PEM form; convert one with `openssl x509 -inform der`";
    Some(sections(text)?).filter(|it| !it.is_empty()).ok_or(none.into())
}

fn sections<T: PemObject>(text: &str) -> Result<Vec<T>, String> {
    T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().map_err(damaged)
}

fn damaged(why: impl Display) -> String {
    format!("a part of it is damaged: {why}")
}

fn read(path: &Path) -> Result<String, CertificateFileError> {
    Ok(tidy(&crate::text::read(path).map_err(|why| at(path)(why.to_string()))?))
}

/// A section that went unnoticed could be a list of revocations. So this forgives what joining files
/// or pasting them does: a missing end of line, a byte order mark in the middle, and indented lines.
fn tidy(text: &str) -> String {
    let text = text.replace("-----BEGIN", "\n-----BEGIN");
    text.lines().flat_map(|line| [line.trim(), "\n"]).collect()
}

fn at(path: &Path) -> impl Fn(String) -> CertificateFileError {
    move |why| CertificateFileError { path: path.to_owned(), why }
}
