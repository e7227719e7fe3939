//! Mutual TLS 1.3 between nodes, with raw public keys (RFC 7250) pinned by the key folder.
//!
//! There are no certificates, so nothing expires and no clock is consulted.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ed25519_dalek::pkcs8::{EncodePrivateKey, EncodePublicKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, WantsClientCert};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoClientAuth};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, CommonState, ConfigBuilder,
    DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    ServerConnection, SignatureScheme,
};

use crate::keys::Credentials;
use crate::{KeyError, NodeSecret, Plant, PublicKey, PublicKeys};

/// One node's side of its links to the plant's other nodes.
///
/// It never changes. On a reload, load a new one, and close each link for which the new
/// [`Self::peer_name`] gives `None`: the others carry on undisturbed.
#[derive(Clone, Debug)]
pub struct Tls {
    pins: Pins,
    identity: Arc<CertifiedKey>,
    server: Arc<ServerConfig>,
}

impl Tls {
    /// Reads `node`'s secret and the plant's public keys.
    pub fn load(plant: &Plant, node: &str) -> Result<Self, KeyError> {
        let secret = NodeSecret::load(plant, node)?;
        let is_peer = |name: &str| name != node && plant.node(name).is_some();
        let pins = Pins::new(PublicKeys::load(plant)?.iter(), is_peer);

        let der = secret.signing_key().to_pkcs8_der().expect("an Ed25519 key has a PKCS #8 form");
        let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(der.as_bytes()))
            .expect("the provider supports Ed25519");
        let public = spki(&secret.signing_key().verifying_key());
        let identity = Arc::new(CertifiedKey::new(vec![public.into()], signer));
        let server = Arc::new(pins.server(&identity, Arc::new(pins.clone())));
        Ok(Self { pins, identity, server })
    }

    /// Also trusts its own key as that of `node`, for the commands that run on the node's machine.
    pub fn with_itself(&self, node: &str) -> Self {
        let mut pins = self.pins.clone();
        Arc::make_mut(&mut pins.names).insert(self.identity.cert[0].to_vec(), node.to_owned());
        self.with_pins(pins)
    }

    /// Has `node` trust the other nodes of `plant` by these `keys` instead.
    pub fn with_keys(&self, node: &str, plant: &Plant, keys: &Credentials) -> Self {
        self.with_pins(Pins::new(keys.keys(), |name| name != node && plant.node(name).is_some()))
    }

    fn with_pins(&self, pins: Pins) -> Self {
        let identity = self.identity.clone();
        Self { server: Arc::new(pins.server(&identity, Arc::new(pins.clone()))), pins, identity }
    }

    /// Accepts any other node of the plant. [`Self::peer_name`] then says which.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// Accepts only `peer` at the far end. The server name given with it is ignored.
    pub fn client_config(&self, peer: &str) -> Arc<ClientConfig> {
        let pins = Pins { expected: Some(peer.to_owned()), ..self.pins.clone() };
        let identity = AlwaysResolvesClientRawPublicKeys::new(self.identity.clone());
        Arc::new(pins.client().with_client_cert_resolver(Arc::new(identity)))
    }

    /// Proves this node's identity to clients that have no node key, and asks for none.
    pub fn anonymous_server_config(&self) -> ServerConfig {
        self.pins.server(&self.identity, Arc::new(NoClientAuth))
    }

    /// For a client with no node key, which accepts only `node` at the far end.
    pub fn anonymous_client_config(keys: &PublicKeys, node: &str) -> ClientConfig {
        Pins::new(keys.iter(), |name| name == node).client().with_no_client_auth()
    }

    /// Starts the handshake of a connection that a peer opened.
    pub fn accept(&self) -> Result<ServerConnection, Error> {
        ServerConnection::new(self.server_config())
    }

    /// Starts the handshake of a connection to `peer`.
    pub fn connect(&self, peer: &str) -> Result<ClientConnection, Error> {
        ClientConnection::new(self.client_config(peer), Ipv4Addr::UNSPECIFIED.into())
    }

    /// The node at the far end, once the handshake has proved it and while its key is trusted.
    pub fn peer_name(&self, connection: &CommonState) -> Option<&str> {
        if connection.is_handshaking() {
            return None;
        }
        self.pins.name_of(connection.peer_certificates()?.first()?).ok()
    }
}

fn spki(key: &ed25519_dalek::VerifyingKey) -> Vec<u8> {
    key.to_public_key_der().expect("an Ed25519 key has an SPKI form").into_vec()
}

/// The public keys that may be at the far end.
#[derive(Clone, Debug)]
struct Pins {
    names: Arc<HashMap<Vec<u8>, String>>,
    expected: Option<String>,
    provider: Arc<CryptoProvider>,
}

impl Pins {
    fn new<'a>(
        keys: impl Iterator<Item = (&'a str, &'a PublicKey)>,
        trusts: impl Fn(&str) -> bool,
    ) -> Self {
        let trusted = keys.filter(|(name, public)| !public.retired && trusts(name));
        let names = trusted.map(|(name, public)| (spki(&public.key), name.to_owned())).collect();
        let provider = Arc::new(aws_lc_rs::default_provider());
        Self { names: Arc::new(names), expected: None, provider }
    }

    fn server(
        &self,
        own: &Arc<CertifiedKey>,
        clients: Arc<dyn ClientCertVerifier>,
    ) -> ServerConfig {
        let mut server = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own.clone())));
        // A resumed session would skip the check that its key is still trusted.
        server.send_tls13_tickets = 0;
        server
    }

    fn client(self) -> ConfigBuilder<ClientConfig, WantsClientCert> {
        ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
    }

    fn name_of(&self, key: &CertificateDer<'_>) -> Result<&str, Error> {
        let name = self.names.get(key.as_ref()).ok_or(CertificateError::UnknownIssuer)?;
        match &self.expected {
            Some(expected) if expected != name => Err(CertificateError::NotValidForName.into()),
            _ => Ok(name),
        }
    }
}

/// The methods that rustls asks of both the client's and the server's verifier.
macro_rules! verify_ed25519_handshakes {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pins {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.name_of(key).map(|_| ServerCertVerified::assertion())
    }

    verify_ed25519_handshakes!();
}

impl ClientCertVerifier for Pins {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.name_of(key).map(|_| ClientCertVerified::assertion())
    }

    verify_ed25519_handshakes!();
}
