//! Whom a plant's `station_ca` trusts.

use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use x509_parser::asn1_rs::FromDer;
use x509_parser::certificate::X509Certificate;

use super::pem::{self, damaged};
use super::revocations::{Revocations, Revoker, has_usable_key, may_be_above};
use super::{CertificateFileError, at, expires_us, read};
use crate::Plant;
use crate::pedigree::{Pedigrees, mark};
use crate::revision::Revision;

/// How many serial numbers a message names.
const SERIALS_SHOWN_MAX: usize = 5;

/// The authorities and the lists of revoked certificates in a plant's `station_ca`.
#[derive(Debug)]
pub struct StationTrust {
    text: String,
    pub(super) verifier: Arc<dyn ClientCertVerifier>,
    authorities: Vec<Authority>,
    revocations: Revocations,
    pedigrees: Arc<Pedigrees>,
    /// The hosts of the plant's nodes.
    pub(super) nodes: Vec<String>,
    /// Why a part of the file can't be read. That part may revoke anyone, so nobody is admitted.
    pub(super) unread: Option<String>,
    /// Why an authority must not be listed as it is. An earlier release may have signed such a file.
    misplaced: Option<String>,
}

/// rustls ignores a listed authority's dates, and doesn't say which one it has gone by.
#[derive(Debug)]
pub(super) struct Authority {
    name: String,
    /// Its encoded name and its key, which a renewal keeps.
    pub(super) identity: [Vec<u8>; 2],
    pub(super) expires_us: i64,
    is_usable: bool,
    /// It trusts no other.
    verifier: Arc<dyn ClientCertVerifier>,
}

impl StationTrust {
    /// Reads the plant's `station_ca`, if it has one. All of it must be of use, apart from the lists
    /// that a revision in the key folder has too. Those can't be removed.
    pub fn load(plant: &Plant) -> Result<Option<Self>, CertificateFileError> {
        let check =
            |(trust, path): (Self, _)| trust.checked(Self::earlier(plant)).map_err(at(path));
        Self::load_signed(plant)?.zip(plant.station_ca.as_deref()).map(check).transpose()
    }

    /// The same for the files of a revision, which a node must run even if an earlier release has
    /// signed them with less care.
    pub fn load_signed(plant: &Plant) -> Result<Option<Self>, CertificateFileError> {
        let load = |path| Ok(Self::parse(read(path)?).map_err(at(path))?.for_nodes_of(plant));
        plant.station_ca.as_deref().map(load).transpose()
    }

    /// Those of the revisions in the plant's own key folder, newest first.
    fn earlier(plant: &Plant) -> impl Iterator<Item = Self> {
        let revisions = Revision::all_in(plant.secrets.as_ref().unwrap_or(&plant.keys));
        revisions.filter_map(|it| Self::readable_in(&it))
    }

    /// The `station_ca` of a revision, unless it has none that could admit anybody.
    pub fn readable_in(revision: &Revision) -> Option<Self> {
        Self::of_revision(revision, &revision.plant().ok()?).ok()?
    }

    fn for_nodes_of(self, plant: &Plant) -> Self {
        Self { nodes: plant.nodes.iter().map(|node| node.host.clone()).collect(), ..self }
    }

    /// The `station_ca` that the `plant` of a `revision` names.
    pub fn of_revision(
        revision: &Revision,
        plant: &Plant,
    ) -> Result<Option<Self>, CertificateFileError> {
        let parse = |path: &Path| {
            let text = pem::tidy(&revision.files().text(path).unwrap_or_default());
            Ok(Self::parse(text).map_err(at(path))?.for_nodes_of(plant))
        };
        plant.station_ca.as_deref().map(parse).transpose()
    }

    /// What a leader needs of the same.
    pub fn pedigrees_in(
        revision: &Revision,
        plant: &Plant,
    ) -> Result<Arc<Pedigrees>, CertificateFileError> {
        Ok(Self::of_revision(revision, plant)?.map(|it| it.pedigrees).unwrap_or_default())
    }

    /// What a leader needs of it.
    pub fn pedigrees(&self) -> &Arc<Pedigrees> {
        &self.pedigrees
    }

    /// Checks that it gives no certificate back that `earlier` has revoked.
    pub fn check_follows(&self, earlier: &Self) -> Result<(), CertificateFileError> {
        self.check_additions(&[], earlier)
    }

    /// The same, but only for the authorities that the `present` files don't all have.
    pub fn check_additions(
        &self,
        present: &[Self],
        earlier: &Self,
    ) -> Result<(), CertificateFileError> {
        // Its stations may come by way of any authority that has the name of one above it.
        let has_stations = |by: &Revoker| {
            self.added_to(present).any(|it| {
                !by.is_verified && earlier.has(it)
                    || it.identity[1] == by.key
                    || by.above.contains(&it.name)
            })
        };
        let mut lost = earlier.revocations.beyond(&self.revocations).into_iter();
        let Some((by, serials)) = lost.find(|(by, _)| has_stations(by)) else { return Ok(()) };
        Err(at(Path::new("station_ca"))(format!(
            "it no longer revokes {}; keep the list that the nodes have beside any newer one, and \
             give a station that may return a new certificate",
            qgate_text::printable(&certificates_of(&by.name, &serials))
        )))
    }

    /// One sentence for each authority whose stations gain or lose access, compared with `earlier`.
    pub fn changes_from(&self, earlier: &Self) -> Vec<String> {
        let mut changes = Vec::new();
        for (one, other, how) in [(self, earlier, "now"), (earlier, self, "no longer")] {
            let added = one.authorities.iter().filter(|it| !other.has(it));
            changes.extend(added.map(|it| format!("station_ca {how} trusts {}", it.name)));
            for (by, serials) in one.revocations.beyond(&other.revocations) {
                let which = certificates_of(&by.name, &serials);
                changes.push(format!("station_ca {how} revokes {which}"));
            }
        }
        changes
    }

    /// The microsecond of Unix time in which the last authority that has signed these certificates
    /// expires, if any has. The station's own is first.
    pub fn vouches_until_us(&self, chain: &[CertificateDer<'_>]) -> Option<i64> {
        self.authority_of(chain).map(|it| it.expires_us)
    }

    pub(super) fn authority_of(&self, chain: &[CertificateDer<'_>]) -> Option<&Authority> {
        let (own, rest) = chain.split_first()?;
        let accepts =
            |it: &&Authority| it.verifier.verify_client_cert(own, rest, UnixTime::now()).is_ok();
        self.authorities.iter().filter(accepts).max_by_key(|it| it.expires_us)
    }

    /// Whether `other` admits a certificate that this doesn't.
    pub(crate) fn is_narrower_than(&self, other: &Self) -> bool {
        let is_new = |key: &[u8]| self.trusts(key) && !other.trusts(key);
        other.adds_an_authority_to(std::slice::from_ref(self))
            || self.revocations.beyond(&other.revocations).iter().any(|(by, _)| !is_new(&by.key))
    }

    /// Whether it trusts one that the `present` files don't all have.
    pub fn adds_an_authority_to(&self, present: &[Self]) -> bool {
        self.added_to(present).next().is_some()
    }

    fn added_to(&self, present: &[Self]) -> impl Iterator<Item = &Authority> {
        self.authorities
            .iter()
            .filter(|own| present.is_empty() || !present.iter().all(|it| it.has(own)))
    }

    fn has(&self, authority: &Authority) -> bool {
        self.authorities.iter().any(|it| it.identity == authority.identity)
    }

    fn trusts(&self, key: &[u8]) -> bool {
        self.authorities.iter().any(|it| it.identity[1] == key)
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
        let (listed, lists) = (pem::certificates(&text)?, pem::sections(&text)?);
        let all = listed.iter().map(|it| Ok(X509Certificate::from_der(it).map_err(damaged)?.1));
        let all = all.collect::<Result<Vec<_>, String>>()?;
        let revocations = Revocations::verify(&lists, &all)?;
        let unread = pem::check_all_read(&text).err();
        let (mut roots, mut authorities, mut misplaced) = (Vec::new(), Vec::new(), None);
        let above = |own| all.iter().find(|it| may_be_above(it, own));
        let has_top = all.iter().any(|it| above(it).is_none());
        for (authority, parsed) in listed.iter().zip(&all) {
            let subject = parsed.subject();
            // Its owner could sign certificates with any role.
            if !parsed.is_ca() {
                return Err(format!(
                    "{subject} is no authority; list the one that signed it, which must be of \
                     version 3 with CA:TRUE"
                ));
            }
            // To trust it as it stands would hide its revocation, or that of a tier above it.
            if let Some(other) = above(parsed).map(|it| it.subject()) {
                if !(has_top && revocations.has_list_by(parsed)) {
                    misplaced.get_or_insert(format!(
                        "{subject} is no root, and is listed beside {other}, so it could neither \
                         expire nor be revoked; list its root in its place, and have its stations send it with \
                         their own"
                    ));
                }
                if has_top {
                    continue;
                }
            }
            roots.push(authority.clone());
            authorities.push(Authority {
                name: subject.to_string(),
                identity: [subject.as_raw().into(), parsed.public_key().raw.into()],
                expires_us: expires_us(parsed),
                is_usable: has_usable_key(parsed),
                verifier: verifier(std::slice::from_ref(authority))?,
            });
        }
        let admitting = authorities.iter().filter(|_| unread.is_none());
        let pedigrees = Arc::new(Pedigrees {
            authorities: admitting.map(|it| mark(&it.identity)).collect(),
            revoked: revocations.marks().collect(),
        });
        let (verifier, nodes) = (verifier(&roots)?, Vec::new());
        Ok(Self { verifier, authorities, revocations, pedigrees, nodes, unread, misplaced, text })
    }

    fn checked(mut self, earlier: impl IntoIterator<Item = Self>) -> Result<Self, String> {
        self.revocations.check_verified(earlier.into_iter().map(|it| it.revocations))?;
        let unusable = self.authorities.iter().find(|it| !it.is_usable).map(|it| {
            let name = &it.name;
            format!("{name} has a key that no node can check; use RSA with 2,048 to 8,192 bits, a NIST curve or Ed25519")
        });
        self.unread.take().or(self.misplaced.take()).or(unusable).map_or(Ok(self), Err)
    }
}

impl PartialEq for StationTrust {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

fn certificates_of(authority: &str, serials: &[String]) -> String {
    let shown = serials[..serials.len().min(SERIALS_SHOWN_MAX)].join(", ");
    match serials.len() {
        1 => format!("the certificate {shown} of {authority}"),
        count => format!("{count} certificates of {authority}, with {shown}"),
    }
}

fn verifier(roots: &[CertificateDer<'static>]) -> Result<Arc<dyn ClientCertVerifier>, String> {
    let mut store = RootCertStore::empty();
    roots.iter().try_for_each(|it| store.add(it.clone())).map_err(damaged)?;
    WebPkiClientVerifier::builder_with_provider(store.into(), default_provider().into())
        .build()
        .map_err(damaged)
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    use super::*;
    use crate::PlantId;
    use crate::keys::SigningKey;
    use crate::revision::Files;

    fn params(name: &str, is_ca: bool) -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.serial_number = Some(name.as_bytes().to_vec().into());
        params.is_ca = if is_ca { IsCa::Ca(BasicConstraints::Unconstrained) } else { IsCa::NoCa };
        params
    }

    fn list_by(issuer: &CertifiedIssuer<'_, KeyPair>) -> String {
        list_of("stolen", issuer)
    }

    fn list_of(serial: &str, issuer: &CertifiedIssuer<'_, KeyPair>) -> String {
        let time = rcgen::date_time_ymd(2020, 1, 1);
        let revoked = rcgen::RevokedCertParams {
            serial_number: serial.as_bytes().to_vec().into(),
            revocation_time: time,
            reason_code: None,
            invalidity_date: None,
        };
        let list = rcgen::CertificateRevocationListParams {
            this_update: time,
            next_update: rcgen::date_time_ymd(2020, 2, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![revoked],
            key_identifier_method: rcgen::KeyIdMethod::Sha256,
        };
        list.signed_by(issuer).unwrap().pem().unwrap()
    }

    #[test]
    fn a_stored_list_of_a_retired_authority_blocks_no_change() {
        let [root, retired] = ["root", "retired"].map(|name| {
            CertifiedIssuer::self_signed(params(name, true), KeyPair::generate().unwrap()).unwrap()
        });
        let (folder, key) = (tempfile::tempdir().unwrap(), SigningKey::from_bytes(&[7; 32]));
        let (text, mut files) = (root.pem() + &list_by(&retired), Files::default());
        let nodes = [1, 2, 3].map(|n| {
            format!("[[node]]\nname = 'n{n}'\nhost = '10.0.0.{n}'\npeer_port = 1\nadmin_port = 2\n")
        });
        let cell = "[[cell]]\nname = 'paint'\nnodes = ['n1', 'n2', 'n3']\n\
                    controller = [{ name = 'oven', address = '10.0.1.1:502', port = 6001 }]";
        files.insert("plant.toml", format!("station_ca = 'ca.pem'\n{}{cell}", nodes.concat()));
        files.insert("ca.pem", text);
        files.write(folder.path()).unwrap();
        let plant = Plant::load(folder.path().join("plant.toml")).unwrap();
        assert!(StationTrust::load(&plant).is_err(), "a new list must be verified");

        let stored = Revision::sign(PlantId([7; 16]), (&[], &[]), files, ("admin", &key), "old");
        stored.unwrap().write_out(folder.path()).unwrap();
        assert!(StationTrust::load(&plant).is_ok(), "it can neither stay nor go");
    }

    fn admits(
        trust: &str,
        issuer: &CertifiedIssuer<'_, KeyPair>,
        rest: &[CertificateDer<'_>],
    ) -> bool {
        let own = params("hmi", false).signed_by(&KeyPair::generate().unwrap(), issuer).unwrap();
        let trust = StationTrust::parse(trust.into()).unwrap();
        trust.verify_client_cert(own.der(), rest, UnixTime::now()).is_ok()
    }

    /// [`list_by`] revokes the one that `is_stolen`.
    fn authority(
        name: &str,
        is_stolen: bool,
        parent: &CertifiedIssuer<'_, KeyPair>,
    ) -> CertifiedIssuer<'static, KeyPair> {
        let mut params = params(name, true);
        params.serial_number = Some(if is_stolen { b"stolen" } else { b"sound." }.to_vec().into());
        CertifiedIssuer::signed_by(params, KeyPair::generate().unwrap(), parent).unwrap()
    }

    #[test]
    fn a_revocation_ends_every_tier_below_it_whatever_their_names_and_whichever_are_listed() {
        let root = CertifiedIssuer::self_signed(params("root", true), KeyPair::generate().unwrap());
        let root = root.unwrap();
        let (top, name) = (&root, "root");
        for names in [["site", "issuer"], [name, "issuer"], ["site", name], [name, name]] {
            let site = authority(names[0], true, top);
            let issuer = authority(names[1], false, &site);
            let chain = [issuer.der().clone(), site.der().clone()];
            for listed in [String::new(), issuer.pem() + &list_of("other", &issuer)] {
                let before = top.pem() + &listed;
                assert!(admits(&before, &issuer, &chain), "{names:?}");
                let after = before + &list_by(top);
                assert!((0..=2).all(|sent| !admits(&after, &issuer, &chain[..sent])), "{names:?}");
            }
        }
    }

    #[test]
    fn an_issuing_authority_stands_for_a_root_only_beside_none_that_could_revoke_it() {
        let root = CertifiedIssuer::self_signed(params("root", true), KeyPair::generate().unwrap());
        let root = root.unwrap();
        let [site, sibling] = ["site", "sibling"].map(|name| authority(name, false, &root));
        let issuer = authority("issuer", false, &site);
        assert!(admits(&(site.pem() + &sibling.pem() + &list_by(&site)), &site, &[]));
        let beside_root = root.pem() + &issuer.pem();
        assert!(!admits(&beside_root, &issuer, &[]));
        assert!(StationTrust::parse(beside_root).unwrap().checked([]).is_err());
        // Nothing shows which of these is above the other, but a node must run what was signed.
        let third = authority("third", false, &issuer);
        let unordered = site.pem() + &list_by(&site) + &third.pem() + &list_by(&third);
        assert!(StationTrust::parse(unordered).unwrap().checked([]).is_err());
    }

    /// 0.5.0 signed such files, and refused an issuing authority's certificate in them.
    #[test]
    fn a_stored_list_without_its_issuer_still_revokes_just_what_it_names() {
        let key = || KeyPair::generate().unwrap();
        let root = CertifiedIssuer::self_signed(params("root", true), key()).unwrap();
        let issuer = CertifiedIssuer::signed_by(params("issuer", true), key(), &root).unwrap();
        let list = list_by(&issuer);
        let [stored, mended, older] = [list.clone(), issuer.pem() + &list, String::new()]
            .map(|rest| StationTrust::parse(root.pem() + &rest).unwrap());

        for (name, is_admitted) in [("good", true), ("stolen", false)] {
            let own = params(name, false).signed_by(&key(), &issuer).unwrap();
            let verdict =
                stored.verify_client_cert(own.der(), &[issuer.der().clone()], UnixTime::now());
            assert_eq!(verdict.is_ok(), is_admitted);
        }
        assert!(mended.check_follows(&stored).is_ok() && older.check_follows(&stored).is_err());
        assert!(stored.checked([]).is_err() && mended.checked([]).is_ok());
    }
}
