//! The certificates of Modbus/TCP Security: whom a plant trusts, and what a node shows its stations.

mod pem;
mod revocations;
mod trust;
mod verifier;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{Error, ServerConfig};
use x509_parser::asn1_rs::{FromDer, Oid, Utf8String, oid};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;

use self::revocations::{is_root, mark_under};
pub use self::trust::StationTrust;
use crate::Plant;
use crate::pedigree::{mark, pedigree};

/// The extension that holds a station's role.
const ROLE: Oid<'static> = oid!(1.3.6.1.4.1.50316.802.1);
/// A header and 512 bytes, which is the least that a station can ask for.
const SHORT_RECORD_LEN: usize = 5 + 512;
/// rustls follows no longer chain, and each certificate adds to each write's message to the leader.
const CHAIN_LEN_MAX: usize = 16;

/// A node's certificates, its own first, and its key.
pub type NodeCertificate = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// All that a node needs for handshakes with stations.
#[derive(Debug)]
pub struct StationTls {
    /// Whom it lets in.
    pub trust: Arc<StationTrust>,
    /// The same with its own certificate.
    pub server: Arc<ServerConfig>,
    /// The same for a station that asks for short records, which rustls can't agree to. Not every
    /// other station can join a handshake's message from several.
    pub server_with_short_records: Arc<ServerConfig>,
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
    /// judge it by those, without checking a signature.
    pub pedigree: Box<[u8]>,
}

/// Why a file of certificates can't be used.
#[derive(Debug, thiserror::Error)]
#[error("can't use {}: {why}", path.display())]
pub struct CertificateFileError {
    path: PathBuf,
    why: String,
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

    /// Checks the [file](Self::file_of) of `node`, if it has one and the plant has a `station_ca`.
    pub fn check_file(plant: &Plant, node: &str) -> Result<(), CertificateFileError> {
        let path = &Self::path_of(plant, node);
        if plant.station_ca.is_some() && path.exists() {
            parse_own(&read(path)?).and_then(certified).map_err(at(path))?;
        }
        Ok(())
    }

    /// Reads what `node` needs. Without a [file](Self::file_of) it shows the certificate that it
    /// makes for itself.
    pub fn load(
        plant: &Plant,
        node: &str,
        trust: StationTrust,
        self_made: impl FnOnce() -> Result<NodeCertificate, String>,
    ) -> Result<Self, CertificateFileError> {
        let path = &Self::path_of(plant, node);
        let own = if path.exists() { parse_own(&read(path)?) } else { self_made() };
        let own = SingleCertAndKey::from(own.and_then(certified).map_err(at(path))?);
        Ok(Self::new(trust.into(), Arc::new(own)))
    }

    /// Shows the same certificate, and lets in others.
    pub fn trusting(&self, trust: StationTrust) -> Self {
        Self::new(trust.into(), self.server.cert_resolver.clone())
    }

    fn new(trust: Arc<StationTrust>, own: Arc<dyn ResolvesServerCert>) -> Self {
        let mut server = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_protocol_versions(&[&rustls::version::TLS13, &rustls::version::TLS12])
            .expect("the provider has both")
            .with_client_cert_verifier(trust.clone())
            .with_cert_resolver(own);
        // A resumed session would skip the check of its certificate.
        (server.session_storage, server.send_tls13_tickets) =
            (Arc::new(NoServerSessionStorage {}), 0);
        let mut short = server.clone();
        short.max_fragment_size = Some(SHORT_RECORD_LEN);
        Self { trust, server: server.into(), server_with_short_records: short.into() }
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
        // A node's own certificate may allow any use, and its key lies on that node's disk.
        if role.is_empty() && trust.nodes.iter().any(|host| is_for_host(own, host)) {
            return Err("it has no role and names a node's host, so it is that node's own");
        }
        let mut name = name_of(own);
        name.truncate(name.floor_char_boundary(u8::MAX.into()));
        // A station may send along an old one of its authority's, which the check has passed over.
        let used = chain.iter().filter(|it| it.validity().is_valid()).chain([own]);
        // No list revokes a root, whose serial number may well be a station's too.
        let revocable = used.clone().filter(|&it| it == own || !is_root(it));
        let sent = chain[1..].iter().map(|it| [it.subject().as_raw(), it.public_key().raw]);
        let issuers = sent.chain([authority.identity.each_ref().map(Vec::as_slice)]);
        // rustls doesn't say which of several issuers with one name it has gone by.
        let marks = BTreeSet::from_iter(revocable.flat_map(|it| {
            let named = issuers.clone().filter(|[name, _]| *name == it.issuer().as_raw());
            named.flatten().map(|key| mark_under(key, it))
        }));
        if marks.len() > 2 * CHAIN_LEN_MAX {
            return Err("it comes with too many others");
        }
        Ok(Self {
            name,
            role,
            expires_us: used.map(expires_us).fold(i64::MAX, i64::min),
            vouched_until_us: authority.expires_us,
            pedigree: pedigree(mark(&authority.identity), marks),
        })
    }
}

fn expires_us(certificate: &X509Certificate<'_>) -> i64 {
    (certificate.validity().not_after.timestamp() + 1) * 1_000_000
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

fn is_for_host(certificate: &X509Certificate<'_>, host: &str) -> bool {
    let names = certificate.subject_alternative_name().ok().flatten();
    names.iter().flat_map(|it| &it.value.general_names).any(|it| match (it, host.parse()) {
        (GeneralName::DNSName(name), _) => name.eq_ignore_ascii_case(host),
        (GeneralName::IPAddress(octets), Ok(IpAddr::V4(host))) => *octets == host.octets(),
        (GeneralName::IPAddress(octets), Ok(IpAddr::V6(host))) => *octets == host.octets(),
        _ => false,
    })
}

fn parse_own(text: &str) -> Result<NodeCertificate, String> {
    let key = pem::sections(text)?.pop().ok_or("it has no private key, or one with a password")?;
    Ok((pem::certificates(text)?, key))
}

fn certified((chain, key): NodeCertificate) -> Result<CertifiedKey, String> {
    CertifiedKey::from_der(chain, key, &default_provider()).map_err(|why| match why {
        Error::InconsistentKeys(_) => "its first certificate must be that of its key".into(),
        Error::InvalidCertificate(why) => format!(
            "its first certificate can't be used ({why}); it must be of version 3, which OpenSSL \
             makes once it is given a subjectAltName"
        ),
        why => format!("{why}; use RSA with 2,048 bits or more, a NIST curve or Ed25519"),
    })
}

fn read(path: &Path) -> Result<String, CertificateFileError> {
    Ok(pem::tidy(&crate::text::read(path).map_err(|why| at(path)(why.to_string()))?))
}

fn at(path: &Path) -> impl Fn(String) -> CertificateFileError {
    move |why| CertificateFileError { path: path.to_owned(), why }
}
