//! Delivers a batch to a syslog receiver. It sends no acknowledgements, so its close is the receipt.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use qgate_device_io::unacknowledged_bytes;
use reqwest::Url;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use rustls::pki_types::pem::PemObject;
use rustls::{CertificateError, ClientConfig, ClientConnection, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;

use super::NETWORK_TIMEOUT;
use crate::http;

const ACKNOWLEDGEMENT_CHECK_GAP: Duration = Duration::from_millis(2);
/// An idle receiver that turns the feed's certificate down closes within this, beside a round trip.
const REFUSAL_WAIT: Duration = Duration::from_millis(50);
/// One that keeps an empty connection for this long, beside two handshakes' time, has accepted the feed.
const ACCEPTANCE_WAIT: Duration = Duration::from_secs(1);
/// RFC 5425, section 4.1.
const TLS_PORT: u16 = 6514;

/// A receiver of syslog over TLS.
#[derive(Clone, Debug)]
pub struct TlsReceiver {
    address: String,
    name: ServerName<'static>,
    /// A PEM file with the authority to trust, in place of the machine's.
    pub authority: Option<PathBuf>,
    /// A PEM file with the feed's certificate and key. Each batch reads it, so it can be renewed.
    pub client_certificate: Option<PathBuf>,
}

impl TlsReceiver {
    pub(super) fn at(url: &str) -> Option<Self> {
        let url = Url::parse(url).ok().filter(|it| matches!(it.path(), "" | "/"))?;
        let host = url.host_str()?;
        Some(Self {
            address: format!("{host}:{}", url.port().unwrap_or(TLS_PORT)),
            name: host.trim_matches(['[', ']']).to_owned().try_into().ok()?,
            authority: None,
            client_certificate: None,
        })
    }

    fn config(&self) -> io::Result<ClientConfig> {
        let builder = ClientConfig::builder_with_provider(default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
        let builder = match &self.authority {
            None => builder.with_platform_verifier().map_err(io::Error::other)?,
            Some(file) => {
                let mut roots = RootCertStore::empty();
                roots.add_parsable_certificates(sections(file, "certificate")?);
                builder.with_root_certificates(roots)
            }
        };
        let Some(file) = &self.client_certificate else { return Ok(builder.with_no_client_auth()) };
        let (chain, mut keys) =
            (sections(file, "certificate")?, sections(file, "unencrypted key")?);
        let config = builder.with_client_auth_cert(chain, keys.remove(0));
        config.map_err(|flaw| about(file, format_args!("{flaw}{}", http::certificate_cure(&flaw))))
    }
}

/// The sections of one kind in a PEM file, which must have some.
fn sections<T: PemObject>(file: &Path, kind: &str) -> io::Result<Vec<T>> {
    let text = qgate_text::read(file).map_err(|cause| about(file, cause))?;
    let all = T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<T>, _>>();
    let problem = || about(file, format_args!("it has no {kind} in the PEM format"));
    all.ok().filter(|it| !it.is_empty()).ok_or_else(problem)
}

fn about(file: &Path, cause: impl fmt::Display) -> io::Error {
    io::Error::other(format!("{}: {cause}", file.display()))
}

impl fmt::Display for TlsReceiver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tls://{}", self.address)
    }
}

/// A connection for one batch.
pub(super) struct Stream {
    socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
    receiver: Option<Box<TlsReceiver>>,
    /// When its handshakes ended.
    opened_at: Instant,
}

impl Stream {
    pub(super) fn plain(address: &str) -> io::Result<Self> {
        let mut connected = Err(io::Error::other("the name has no address"));
        for address in address.to_socket_addrs()? {
            connected =
                connected.or_else(|_| TcpStream::connect_timeout(&address, NETWORK_TIMEOUT));
        }
        let socket = connected?;
        socket.set_nodelay(true)?;
        socket.set_write_timeout(Some(NETWORK_TIMEOUT))?;
        socket.set_read_timeout(Some(NETWORK_TIMEOUT))?;
        Ok(Self { socket, tls: None, receiver: None, opened_at: Instant::now() })
    }

    pub(super) fn encrypted(receiver: &TlsReceiver) -> io::Result<Self> {
        let tls = ClientConnection::new(receiver.config()?.into(), receiver.name.clone());
        let mut tls = tls.map_err(io::Error::other)?;
        let Self { mut socket, .. } = Self::plain(&receiver.address)?;
        let began = Instant::now();
        while tls.is_handshaking() {
            tls.complete_io(&mut socket).map_err(failed_handshake)?;
        }
        let mut stream = Self {
            socket,
            tls: Some(tls.into()),
            receiver: Some(receiver.clone().into()),
            opened_at: Instant::now(),
        };
        if receiver.client_certificate.is_some() {
            stream.await_refusal(began.elapsed() + REFUSAL_WAIT).map_err(blame_certificate)?;
        }
        Ok(stream)
    }

    /// Fails if the receiver closes within `wait`, though it has been sent nothing.
    fn await_refusal(&mut self, wait: Duration) -> io::Result<()> {
        self.socket.set_read_timeout(Some(wait))?;
        if self.has_closed()? {
            return Err(io::Error::other("it closes each connection after the handshake"));
        }
        self.socket.set_read_timeout(Some(NETWORK_TIMEOUT))
    }

    /// Returns once the receiver has taken all of `text`, and has closed only after we did.
    pub(super) fn deliver(mut self, text: &[u8]) -> io::Result<()> {
        self.send_and_close(text).map_err(|error| match self.tls {
            Some(_) => blame_certificate(error),
            None => error,
        })
    }

    fn send_and_close(&mut self, text: &[u8]) -> io::Result<()> {
        self.send(text).map_err(|error| self.has_closed().err().unwrap_or(error))?;

        // An early close travels ahead of the last acknowledgement, so it is looked for after that.
        self.socket.set_nonblocking(true)?;
        let give_up_at = Instant::now() + NETWORK_TIMEOUT;
        loop {
            let is_acknowledged = unacknowledged_bytes(&self.socket) == 0;
            if self.has_closed()? {
                return Err(closed_early());
            } else if is_acknowledged {
                break;
            } else if Instant::now() >= give_up_at {
                return Err(io::Error::other("it stopped reading in the middle of a batch"));
            }
            thread::sleep(ACKNOWLEDGEMENT_CHECK_GAP);
        }

        self.socket.set_nonblocking(false)?;
        self.close()?;
        if !self.has_closed()? {
            return Err(io::Error::other(
                "it didn't close the connection after the batch, so nothing shows that it read \
                 it; send the feed over HTTP, or through a local rsyslog",
            ));
        }
        // A close that crossed ours doesn't acknowledge it, and so was no answer to it.
        if unacknowledged_bytes(&self.socket) > 0 {
            return Err(closed_early());
        }
        // TLS closes alike whether it has read all or not. TCP beneath it resets if it hasn't.
        if self.tls.is_some() {
            _ = self.socket.shutdown(Shutdown::Write);
            io::copy(&mut self.socket, &mut io::sink())?;
        }
        self.socket.take_error()?.map_or(Ok(()), Err)?;
        // Some receivers never close their TLS, but nor does one that drops a sender whom it doesn't
        // trust. Only the second also drops a connection on which nothing was sent.
        let is_bare = self.tls.as_mut().is_some_and(|tls| tls.reader().read(&mut [0]).is_err());
        let Some(receiver) = self.receiver.as_ref().filter(|_| is_bare) else { return Ok(()) };
        let (began, batch_time) = (Instant::now(), self.opened_at.elapsed());
        let mut empty = Self::encrypted(receiver)?;
        empty.await_refusal(2 * began.elapsed() + ACCEPTANCE_WAIT)?;
        // A slow refusal would end this one as soon as it ended the last, whatever we do.
        let closed_at = Instant::now();
        _ = empty.close().and_then(|()| empty.has_closed());
        let margin = ACCEPTANCE_WAIT / 4;
        match closed_at.elapsed() < margin || empty.opened_at.elapsed() > batch_time + margin {
            true => Ok(()),
            false => Err(io::Error::other("it closes each connection soon after the handshake")),
        }
    }

    fn send(&mut self, text: &[u8]) -> io::Result<()> {
        let Some(tls) = self.tls.as_deref_mut() else { return self.socket.write_all(text) };
        let mut stream = rustls::Stream::new(tls, &mut self.socket);
        stream.write_all(text).and_then(|()| stream.flush())
    }

    fn close(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.shutdown(Shutdown::Write) };
        tls.send_close_notify();
        self.send(&[])
    }

    fn has_closed(&mut self) -> io::Result<bool> {
        let read = match self.tls.as_deref_mut() {
            Some(tls) => read_without_writing(tls, &mut self.socket),
            None => self.socket.read(&mut [0]),
        };
        match read {
            Ok(0) => Ok(true),
            Ok(_) => Err(io::Error::other("it answered, which a receiver of lines doesn't")),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(true),
            Err(error) => Err(error),
        }
    }
}

/// Under TLS 1.3, a receiver turns our certificate down only after the handshake.
fn blame_certificate(error: io::Error) -> io::Error {
    io::Error::other(format!("{error}; if this lasts, check --client-cert"))
}

fn closed_early() -> io::Error {
    io::Error::other("it closed the connection before the batch had ended")
}

/// An ordinary read would first fail on what is left to send, and miss the alert that says why.
fn read_without_writing(tls: &mut ClientConnection, socket: &mut TcpStream) -> io::Result<usize> {
    while tls.wants_read() && tls.read_tls(socket)? > 0 {
        tls.process_new_packets().map_err(io::Error::other)?;
    }
    tls.reader().read(&mut [0])
}

fn failed_handshake(error: io::Error) -> io::Error {
    let cure = match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
            "; give --server-ca the certificate of its authority"
        }
        Some(flaw @ rustls::Error::InvalidCertificate(_)) => http::certificate_cure(flaw),
        Some(rustls::Error::AlertReceived(_)) => "",
        _ => "; check that this port speaks TLS",
    };
    io::Error::other(format!("the TLS handshake failed: {error}{cure}"))
}
