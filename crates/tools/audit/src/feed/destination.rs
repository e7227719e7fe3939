//! Where a feed's lines go, and what shows that they got there.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::thread;
use std::time::{Duration, Instant};

use qgate_device_io::unacknowledged_bytes;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap};
use reqwest::{StatusCode, Url};

use crate::http;

const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);
const ACKNOWLEDGEMENT_CHECK_GAP: Duration = Duration::from_millis(2);
/// The environment variable that holds the `Authorization` header for an HTTP receiver.
const AUTHORIZATION_VARIABLE: &str = "QGATE_FEED_AUTHORIZATION";

/// Where a feed's lines go. It is opened anew for each batch, so a file can be rotated.
#[derive(Clone, Debug, Default)]
pub enum Destination {
    /// A batch counts as received once it is written.
    #[default]
    StandardOutput,
    /// A batch counts as received once it is on disk.
    File(PathBuf),
    /// A host and port. Syslog over TCP has no acknowledgements, so a batch counts as received when
    /// the receiver has taken all of it, and closes its side only after we have closed ours.
    Tcp(String),
    /// A URL. A batch counts as received when its `POST` is answered with a success.
    Http(String),
}

/// A destination that is open for one batch.
pub(super) enum Outlet {
    StandardOutput,
    File(File, PathBuf),
    /// A pipe or a device, which has nothing to flush.
    Special(File),
    Tcp(TcpStream),
    Http(String),
}

impl Destination {
    /// A batch is sent at the latest once it is this large, which bounds both memory and repeats.
    pub(super) fn batch_bytes_max(&self) -> usize {
        // Web servers refuse a body above 1 MiB by default, and one more line has to fit.
        if matches!(self, Self::Http(_)) { 512 << 10 } else { 4 << 20 }
    }

    pub(super) fn open(&self) -> io::Result<Outlet> {
        match self {
            Self::StandardOutput => Ok(Outlet::StandardOutput),
            Self::Http(url) => Ok(Outlet::Http(url.clone())),
            Self::File(path) if path.metadata().is_ok_and(|found| !found.is_file()) => {
                File::options().append(true).open(path).map(Outlet::Special)
            }
            Self::File(path) => {
                let file = File::options().read(true).append(true).create(true).open(path)?;
                Ok(Outlet::File(file, path.canonicalize()?.with_file_name("")))
            }
            Self::Tcp(address) => {
                let mut connected = Err(io::Error::other("the name has no address"));
                for address in address.to_socket_addrs()? {
                    connected = connected
                        .or_else(|_| TcpStream::connect_timeout(&address, NETWORK_TIMEOUT));
                }
                connected.map(Outlet::Tcp)
            }
        }
    }
}

impl Outlet {
    /// Returns once `text` has been received.
    pub(super) fn deliver(self, text: &[u8]) -> io::Result<()> {
        match self {
            Self::StandardOutput => {
                io::stdout().write_all(text).and_then(|()| io::stdout().flush())
            }
            Self::File(mut file, folder) => {
                // A crash may have left half a line, which mustn't spoil the next.
                let mut last = [b'\n'];
                let len = file.metadata()?.len();
                len.checked_sub(1).map_or(Ok(()), |end| file.read_exact_at(&mut last, end))?;
                if last != [b'\n'] {
                    file.write_all(b"\n")?;
                }
                file.write_all(text)?;
                file.sync_data()?;
                if len == 0 { qgate_durable::sync(&folder) } else { Ok(()) }
            }
            Self::Special(mut file) => file.write_all(text),
            Self::Tcp(stream) => send_and_await_close(stream, text),
            Self::Http(url) => post(&url, text),
        }
    }
}

fn send_and_await_close(mut stream: TcpStream, text: &[u8]) -> io::Result<()> {
    stream.set_write_timeout(Some(NETWORK_TIMEOUT))?;
    stream.set_read_timeout(Some(NETWORK_TIMEOUT))?;
    stream.write_all(text)?;

    // An early close travels ahead of the last acknowledgement, so it is looked for after that.
    stream.set_nonblocking(true)?;
    let give_up_at = Instant::now() + NETWORK_TIMEOUT;
    loop {
        let is_acknowledged = unacknowledged_bytes(&stream) == 0;
        if has_closed(&stream)? {
            return Err(closed_early());
        } else if is_acknowledged {
            break;
        } else if Instant::now() >= give_up_at {
            return Err(io::Error::other("it stopped reading in the middle of a batch"));
        }
        thread::sleep(ACKNOWLEDGEMENT_CHECK_GAP);
    }

    stream.set_nonblocking(false)?;
    stream.shutdown(Shutdown::Write)?;
    if !has_closed(&stream)? {
        return Err(io::Error::other(
            "it didn't close the connection after the batch, so nothing shows that it read it; \
             send the feed over HTTP, or through a local rsyslog",
        ));
    }
    // A close that crossed ours doesn't acknowledge it, and so was no answer to it.
    if unacknowledged_bytes(&stream) > 0 {
        return Err(closed_early());
    }
    stream.take_error()?.map_or(Ok(()), Err)
}

fn closed_early() -> io::Error {
    io::Error::other("it closed the connection before the batch had ended")
}

fn has_closed(mut stream: &TcpStream) -> io::Result<bool> {
    match stream.read(&mut [0]) {
        Ok(0) => Ok(true),
        Ok(_) => Err(io::Error::other("it answered, which a receiver of lines doesn't")),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        Err(error) => Err(error),
    }
}

fn post(url: &str, text: &[u8]) -> io::Result<()> {
    let url = Url::parse(url).map_err(io::Error::other)?;
    let client = http::client(&url, NETWORK_TIMEOUT)?;
    let mut request = client.post(url).header(CONTENT_TYPE, "application/x-ndjson");
    if let Ok(credentials) = std::env::var(AUTHORIZATION_VARIABLE) {
        // Only this call replaces the header that a password in the URL has made.
        let credentials = credentials.parse().map_err(io::Error::other)?;
        request = request.headers(HeaderMap::from_iter([(AUTHORIZATION, credentials)]));
    }
    let status = request.body(text.to_vec()).send().map_err(http::cause)?.status();
    let kind = match status {
        _ if status.is_success() => return Ok(()),
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
            io::ErrorKind::ResourceBusy
        }
        _ => io::ErrorKind::Other,
    };
    Err(io::Error::new(kind, format!("it answered {status}")))
}

impl FromStr for Destination {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let has_port =
            |host: &str| host.rsplit_once(':').is_some_and(|(_, p)| p.parse::<u16>().is_ok());
        match text.split_once("://") {
            None if matches!(text, "-" | "/dev/stdout") => Ok(Self::StandardOutput),
            None if has_port(text) && !text.contains('/') => {
                Err("write tcp://HOST:PORT for a receiver, or ./NAME for a file of that name")
            }
            None => Ok(Self::File(text.into())),
            Some(("tcp", address)) if has_port(address) => Ok(Self::Tcp(address.to_owned())),
            Some(("http" | "https", _)) if text.parse::<Url>().is_ok() => {
                Ok(Self::Http(text.to_owned()))
            }
            Some(("udp", _)) => Err("UDP can lose lines unnoticed; use tcp://HOST:PORT"),
            Some(_) => Err("give a file, tcp://HOST:PORT, or an http:// or https:// URL"),
        }
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::StandardOutput => f.write_str("standard output"),
            Self::File(path) => path.display().fmt(f),
            Self::Tcp(address) => write!(f, "tcp://{address}"),
            // The rest of a URL may hold a secret.
            Self::Http(url) => {
                let url = Url::parse(url).map_err(|_| fmt::Error)?;
                f.write_str(&url.origin().ascii_serialization())
            }
        }
    }
}
