//! Lists of revoked certificates. A list belongs to the key that has signed it, since one name can be
//! encoded in several ways, and two authorities can have the same.

use std::collections::{BTreeMap, BTreeSet};

use rustls::pki_types::{CertificateRevocationListDer, SubjectPublicKeyInfoDer};
use webpki::{ALL_VERIFICATION_ALGS, OwnedCertRevocationList, RawPublicKeyEntity};
use x509_parser::certificate::X509Certificate;
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::{OID_PKCS1_MD5WITHRSAENC, OID_PKCS1_SHA1WITHRSA};
use x509_parser::public_key::PublicKey;

use super::pem::damaged;
use crate::pedigree::{Mark, mark};

/// What each key has revoked.
#[derive(Debug, Default)]
pub(super) struct Revocations(BTreeMap<Vec<u8>, Revoker>);

/// An authority that has signed some list.
#[derive(Debug)]
pub(super) struct Revoker {
    pub(super) name: String,
    /// Its encoded name stands in for this, unless it is verified.
    pub(super) key: Vec<u8>,
    pub(super) is_verified: bool,
    /// The names of the authorities between it and its root, and that of the root.
    pub(super) above: Vec<String>,
    serials: BTreeSet<Vec<u8>>,
}

impl Revocations {
    /// Joins `lists`. One that none of `authorities` has signed goes by its name.
    pub(super) fn verify(
        lists: &[CertificateRevocationListDer<'_>],
        authorities: &[X509Certificate<'_>],
    ) -> Result<Self, String> {
        let mut all = Self::default();
        for der in lists {
            OwnedCertRevocationList::from_der(der).map_err(|why| {
                format!(
                    "a list of revocations can't be used ({why}); it must be of version 2, with a \
                     number, and neither a delta nor an indirect list"
                )
            })?;
            let list = x509_parser::parse_x509_crl(der).map_err(damaged)?.1;
            let has_signed = |it: &&X509Certificate<'_>| {
                verdicts(it, list.tbs_cert_list.as_ref(), &list.signature_value.data)
                    .contains(&Ok(()))
            };
            let signer = authorities.iter().find(has_signed);
            let key = signer.map_or(list.issuer().as_raw(), |it| it.public_key().raw);
            let revoker = all.0.entry(key.into()).or_insert_with(|| Revoker {
                name: signer.map_or(list.issuer(), |it| it.subject()).to_string(),
                key: key.into(),
                is_verified: signer.is_some(),
                above: signer.map(|it| above(it, authorities)).unwrap_or_default(),
                serials: BTreeSet::new(),
            });
            let serials = list.iter_revoked_certificates().map(|it| it.serial().to_bytes_be());
            revoker.serials.extend(serials);
        }
        Ok(all)
    }

    /// Fails for an unverified list, unless one of the `earlier` files has all that it says.
    pub(super) fn check_verified(
        &self,
        mut earlier: impl Iterator<Item = Self>,
    ) -> Result<(), String> {
        let mut new = Vec::from_iter(self.0.values().filter(|it| !it.is_verified));
        while !new.is_empty()
            && let Some(Self(earlier)) = earlier.next()
        {
            new.retain(|it| {
                earlier.get(&it.key).is_none_or(|old| !it.serials.is_subset(&old.serials))
            });
        }
        new.first().map_or(Ok(()), |it| {
            Err(format!(
                "the signature of the list of revocations by {} fits no certificate in the file; add \
                 that of its authority, or have the list signed with SHA-256 and without RSA-PSS",
                qgate_text::printable(&it.name)
            ))
        })
    }

    pub(super) fn has_list_by(&self, authority: &X509Certificate<'_>) -> bool {
        self.0.contains_key(authority.public_key().raw)
    }

    pub(super) fn marks(&self) -> impl Iterator<Item = Mark> {
        self.0
            .iter()
            .flat_map(|(key, it)| it.serials.iter().map(move |serial| mark(&[key, serial])))
    }

    /// Each authority with the serial numbers that it has revoked here, and not in `other`.
    pub(super) fn beyond(&self, other: &Self) -> Vec<(&Revoker, Vec<String>)> {
        let each = self.0.values().map(|revoker| {
            let by_name =
                || other.0.values().find(|it| !revoker.is_verified && it.name == revoker.name);
            let theirs = other.0.get(&revoker.key).or_else(by_name);
            let is_new = |serial: &&Vec<u8>| theirs.is_none_or(|it| !it.serials.contains(*serial));
            (revoker, Vec::from_iter(revoker.serials.iter().filter(is_new).map(hex::encode_upper)))
        });
        each.filter(|(_, serials)| !serials.is_empty()).collect()
    }
}

/// The mark under which the authority with this `key` or name would revoke `certificate`.
pub(super) fn mark_under(key: &[u8], certificate: &X509Certificate<'_>) -> Mark {
    mark(&[key, &certificate.serial.to_bytes_be()])
}

/// Whether its own key has signed it. An issuing authority may have its root's name.
pub(super) fn is_root(certificate: &X509Certificate<'_>) -> bool {
    // No node checks these, so such a certificate is of use only as a root.
    let is_old = [OID_PKCS1_SHA1WITHRSA, OID_PKCS1_MD5WITHRSAENC]
        .contains(&certificate.signature_algorithm.algorithm);
    certificate.subject() == certificate.issuer()
        && (is_old || has_signed(certificate, certificate) || !has_usable_key(certificate))
}

/// Whether `other` may be among the authorities above `own`, and so could revoke one of those.
///
/// The file need not have the tiers between them. So only a root, a renewal, one of the same issuer
/// and one that `own` has issued are known not to be.
pub(super) fn may_be_above(other: &X509Certificate<'_>, own: &X509Certificate<'_>) -> bool {
    let is_beside = other.issuer() == own.issuer() && other.subject() != own.issuer();
    !(is_root(own) || other.public_key() == own.public_key() || is_beside || has_signed(own, other))
}

fn has_signed(issuer: &X509Certificate<'_>, issued: &X509Certificate<'_>) -> bool {
    verdicts(issuer, issued.tbs_certificate.as_ref(), &issued.signature_value.data)
        .contains(&Ok(()))
}

fn above(authority: &X509Certificate<'_>, all: &[X509Certificate<'_>]) -> Vec<String> {
    let line = std::iter::successors(Some(authority), |child| {
        all.iter().find(|it| it.subject().as_raw() == child.issuer().as_raw())
    });
    let below_root = line.take(all.len()).take_while(|it| !is_root(it));
    below_root.map(|it| it.issuer().to_string()).collect()
}

/// The sizes of RSA key that handshakes take.
const RSA_BITS: std::ops::RangeInclusive<u64> = 2048..=8192;

/// Whether a node could check any signature of this authority.
pub(super) fn has_usable_key(authority: &X509Certificate<'_>) -> bool {
    // The library gives a key of the wrong size the same error as a wrong signature.
    let has_usable_size = match authority.public_key().parsed() {
        Ok(PublicKey::RSA(key)) => {
            let modulus = BigUint::from_bytes_be(key.modulus);
            RSA_BITS.contains(&modulus.bits())
        }
        _ => true,
    };
    has_usable_size
        && verdicts(authority, &[], &[]).contains(&Err(webpki::Error::InvalidSignatureForPublicKey))
}

/// What each algorithm that handshakes use makes of a signature.
fn verdicts(
    signer: &X509Certificate<'_>,
    message: &[u8],
    signature: &[u8],
) -> Vec<Result<(), webpki::Error>> {
    let key = SubjectPublicKeyInfoDer::from(signer.public_key().raw);
    let verify = |&it| RawPublicKeyEntity::try_from(&key)?.verify_signature(it, message, signature);
    ALL_VERIFICATION_ALGS.iter().map(verify).collect()
}
