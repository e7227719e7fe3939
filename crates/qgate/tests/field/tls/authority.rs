//! Certificates, and a TLS station that uses one.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
    CustomExtension, DnType, IsCa, KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{AlertDescription, ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};

use crate::recorder::{Message, receive, send};

pub(super) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub(super) fn new(name: &str) -> Self {
        Self::ending(name, date_time_ymd(4096, 1, 1).into())
    }

    pub(super) fn ending(name: &str, at: SystemTime) -> Self {
        let mut params = expiring(CertificateParams::default(), at);
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    pub(super) fn pem(&self) -> String {
        self.0.pem()
    }

    /// An authority beneath this one.
    pub(super) fn issuer(&self) -> Self {
        let mut params = certificate("issuer", None);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::signed_by(params, KeyPair::generate().unwrap(), &self.0).unwrap())
    }

    /// The same authority in a tool that encodes its `name` anew.
    pub(super) fn recoded(&self, name: &str) -> Self {
        let mut params = CertificateParams::default();
        let name = rcgen::DnValue::PrintableString(name.try_into().unwrap());
        params.distinguished_name.push(DnType::CommonName, name);
        let key = KeyPair::from_pem(&self.0.key().serialize_pem()).unwrap();
        Self(CertifiedIssuer::self_signed(params, key).unwrap())
    }

    /// The key and the certificate of a node.
    pub(super) fn node_pem(&self, host: &str) -> String {
        self.pem_for_hosts(&[host.into()])
    }

    pub(super) fn pem_for_hosts(&self, hosts: &[String]) -> String {
        let (params, key) = (CertificateParams::new(hosts).unwrap(), KeyPair::generate().unwrap());
        key.serialize_pem() + &params.signed_by(&key, &self.0).unwrap().pem()
    }

    /// The list that revokes the certificate of this name.
    pub(super) fn revocation_pem(&self, name: &str) -> String {
        let time = date_time_ymd(2020, 1, 1);
        let revoked = RevokedCertParams {
            serial_number: name.as_bytes().to_vec().into(),
            revocation_time: time,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: time,
            next_update: date_time_ymd(2020, 2, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![revoked],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&self.0).unwrap().pem().unwrap()
    }

    /// A station that trusts this authority, and has a certificate from it.
    pub(super) fn station(&self, params: CertificateParams) -> Arc<ClientConfig> {
        self.station_of(Some((self, params)))
    }

    /// The same with a certificate from any authority, or with none.
    pub(super) fn station_of(&self, own: Option<(&Self, CertificateParams)>) -> Arc<ClientConfig> {
        let (mut roots, key) = (RootCertStore::empty(), KeyPair::generate().unwrap());
        roots.add(self.0.der().clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        );
        let builder =
            builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        let Some((signer, params)) = own else { return builder.with_no_client_auth().into() };
        let chain = vec![params.signed_by(&key, &signer.0).unwrap().into(), signer.0.der().clone()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der());
        builder.with_client_auth_cert(chain, key.into()).unwrap().into()
    }
}

/// Its serial number is its name.
pub(super) fn certificate(name: &str, role: Option<&str>) -> CertificateParams {
    const UTF8_STRING: u8 = 12;
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(name.as_bytes().to_vec().into());
    params.custom_extensions.extend(role.map(|role| role_extension(UTF8_STRING, role)));
    params
}

pub(super) fn role_extension(kind: u8, role: &str) -> CustomExtension {
    let content = [&[kind, role.len() as u8], role.as_bytes()].concat();
    CustomExtension::from_oid_content(&[1, 3, 6, 1, 4, 1, 50316, 802, 1], content)
}

pub(super) fn expiring(mut params: CertificateParams, at: SystemTime) -> CertificateParams {
    params.not_after = at.into();
    params
}

pub(super) struct Client(pub(super) StreamOwned<ClientConnection, TcpStream>);

impl Client {
    /// Connects from `host`. The handshake comes with the first use.
    pub(super) fn new(
        config: &Arc<ClientConfig>,
        host: IpAddr,
        gate: SocketAddr,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::new(host, 0).into())?;
        socket.connect(&gate.into())?;
        socket.set_read_timeout(Some(Duration::from_secs(20)))?;
        let tls = ClientConnection::new(config.clone(), gate.ip().into()).unwrap();
        Ok(Self(StreamOwned::new(tls, socket.into())))
    }

    pub(super) fn send(&mut self, request: &Message) -> io::Result<()> {
        send(&mut self.0, request).and_then(|()| self.0.flush())
    }

    pub(super) fn exchange(&mut self, request: &Message) -> io::Result<Message> {
        self.send(request).and_then(|()| receive(&mut self.0))
    }

    /// The alert with which the node meets a request.
    pub(super) fn alert_for(&mut self, request: &Message) -> AlertDescription {
        let error = self.exchange(request).unwrap_err();
        match error.get_ref().and_then(|it| it.downcast_ref()) {
            Some(&rustls::Error::AlertReceived(alert)) => alert,
            _ => panic!("{error}"),
        }
    }
}
