//! A station that has proved a certificate, and why one may be refused.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use qgate_chain::WallTime;
use qgate_config::{StationCertificate, StationTrust};
use qgate_types::{Carrier, Credentials};
use rustls::pki_types::CertificateDer;
use rustls::{AlertDescription, CertificateError};

pub(super) struct Peer {
    pub(super) station: SocketAddr,
    pub(super) carrier: Carrier,
    chain: Vec<CertificateDer<'static>>,
    expires: WallTime,
    /// When its authority expires, or [`DISTRUSTED`].
    trusted_until_us: AtomicI64,
}

const DISTRUSTED: i64 = i64::MIN;

/// Why a station gets no TLS connection, or loses the one that it has.
#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error("it has no certificate; give it one from the plant's station_ca")]
    NoCertificate,
    #[error("its certificate has expired; renew it, or correct this node's clock")]
    Expired,
    #[error(
        "the authority of its certificate has expired; put a renewed one into station_ca, or \
         correct this node's clock"
    )]
    AuthorityExpired,
    #[error("its certificate isn't valid yet; check the clocks of this node and of the authority")]
    NotValidYet,
    #[error("its certificate has been revoked")]
    Revoked,
    #[error("no authority of station_ca has signed its certificate")]
    UnknownAuthority,
    #[error(
        "a signature of it or of its authority doesn't hold; that authority must be in station_ca, \
         an RSA key needs 2,048 bits or more, and SHA-1 is refused"
    )]
    BadSignature,
    #[error("station_ca no longer vouches for its certificate")]
    Distrusted,
    #[error(
        "its certificate can't be used ({0}); it must be of version 3, for a client and not an \
         authority, with at most one role, as a UTF8String that isn't marked critical"
    )]
    Unusable(String),
    #[error("it has refused this node ({0:?}); check that it trusts this node's certificate")]
    Refuses(AlertDescription),
    #[error("it doesn't speak TLS; plain Modbus has another port")]
    NoTls,
    #[error("it offers neither TLS 1.3 nor TLS 1.2 with ECDHE and GCM for this node's key ({0:?})")]
    Incompatible(rustls::PeerIncompatible),
    #[error("its handshake took too long")]
    TooSlow,
    #[error("too many handshakes are under way, and its host has the most")]
    Crowded,
    #[error("its handshake failed: {0}")]
    Failed(String),
    #[error("{0}")]
    Other(io::Error),
}

impl Peer {
    pub(super) fn new(
        station: SocketAddr,
        chain: &[CertificateDer<'static>],
        trust: &StationTrust,
    ) -> Result<Self, Refusal> {
        let StationCertificate { name, role, expires_us, vouched_until_us, pedigree } =
            StationCertificate::parse(chain, trust).map_err(|why| Refusal::Unusable(why.into()))?;
        trust.pedigrees().admit(&pedigree).then_some(()).ok_or(Refusal::Revoked)?;
        Ok(Self {
            station,
            carrier: Carrier::Tls(Credentials { name, role, pedigree }.into()),
            chain: chain.to_vec(),
            expires: WallTime(expires_us),
            trusted_until_us: vouched_until_us.into(),
        })
    }

    /// Checks its certificate against `station_ca`. This takes too long for an event loop.
    pub(super) fn review(&self, trust: Option<&StationTrust>) {
        // The leader goes by its pedigree, so it must connect anew to change its authority.
        let pedigree = self.carrier.credentials().map_or(&[][..], |it| &it.pedigree);
        let trust = trust.filter(|it| it.pedigrees().admit(pedigree));
        let until_us = trust.and_then(|it| it.vouches_until_us(&self.chain));
        self.trusted_until_us.store(until_us.unwrap_or(DISTRUSTED), Relaxed);
    }

    /// Why it has no rights at `time`, if it has none.
    pub(super) fn lapse_at(&self, time: WallTime) -> Option<Refusal> {
        if time >= self.expires {
            return Some(Refusal::Expired);
        }
        match self.trusted_until_us.load(Relaxed) {
            DISTRUSTED => Some(Refusal::Distrusted),
            until_us => (time >= WallTime(until_us)).then_some(Refusal::AuthorityExpired),
        }
    }
}

impl Refusal {
    /// Whether a real station is likely to be behind it, and not a scan of ports.
    pub(super) fn is_of_a_station(&self) -> bool {
        !matches!(self, Self::NoTls | Self::TooSlow | Self::Other(_))
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        use CertificateError as Why;
        use rustls::Error as Tls;
        match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(Tls::NoCertificatesPresented) => Self::NoCertificate,
            Some(Tls::InvalidCertificate(why)) => match why {
                Why::Expired | Why::ExpiredContext { .. } => Self::Expired,
                Why::NotValidYet | Why::NotValidYetContext { .. } => Self::NotValidYet,
                Why::Revoked => Self::Revoked,
                Why::UnknownIssuer => Self::UnknownAuthority,
                Why::BadSignature
                | Why::UnsupportedSignatureAlgorithmContext { .. }
                | Why::UnsupportedSignatureAlgorithmForPublicKeyContext { .. } => {
                    Self::BadSignature
                }
                Why::Other(why) => Self::Unusable(why.to_string()),
                why => Self::Unusable(why.to_string()),
            },
            Some(&Tls::AlertReceived(alert)) => Self::Refuses(alert),
            Some(Tls::InvalidMessage(_)) => Self::NoTls,
            Some(Tls::PeerIncompatible(why)) => Self::Incompatible(why.clone()),
            Some(Tls::General(why)) => Self::Failed(why.clone()),
            Some(why @ Tls::PeerMisbehaved(_)) => Self::Failed(why.to_string()),
            _ => Self::Other(error),
        }
    }
}
