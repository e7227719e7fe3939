//! Lets a handshake go by the same revocations as a leader does.

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use super::{StationCertificate, StationTrust};

impl ClientCertVerifier for StationTrust {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        if let Some(why) = &self.unread {
            return Err(Error::General(format!("station_ca admits nobody, since {why}")));
        }
        let verified = self.verifier.verify_client_cert(own, rest, now)?;
        let chain = [std::slice::from_ref(own), rest].concat();
        match StationCertificate::parse(&chain, self) {
            Ok(it) if self.pedigrees().admit(&it.pedigree) => Ok(verified),
            Ok(_) => Err(CertificateError::Revoked.into()),
            Err(why) => {
                let why = Box::<dyn std::error::Error + Send + Sync>::from(why);
                Err(CertificateError::Other(rustls::OtherError(why.into())).into())
            }
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.verifier.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
