//! Where a feed's lines go, and what shows that they got there.

use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::str::FromStr;

use reqwest::Url;

use super::post::post;
use super::stream::{Stream, TlsReceiver};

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
    /// The same over TLS (RFC 5425).
    Tls(TlsReceiver),
    /// A URL. A batch counts as received when its `POST` is answered with a success.
    Http(String),
}

/// A destination that is open for one batch.
pub(super) enum Outlet {
    StandardOutput,
    File(File, PathBuf),
    /// A pipe or a device, which has nothing to flush.
    Special(File),
    Stream(Stream),
    Http(String),
}

impl Destination {
    /// Whether it is a syslog receiver.
    pub fn is_stream(&self) -> bool {
        matches!(self, Self::Tcp(_) | Self::Tls(_))
    }

    /// A batch is sent at the latest once it is this large, which bounds both memory and repeats.
    pub(super) fn batch_bytes_max(&self) -> usize {
        match self {
            // Web servers refuse a body above 1 MiB by default, and one more line has to fit.
            Self::Http(_) => 512 << 10,
            // A receipt may take a second, in which a flood logs about 12 MiB.
            Self::Tls(_) => 32 << 20,
            _ => 4 << 20,
        }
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
            Self::Tcp(address) => Stream::plain(address).map(Outlet::Stream),
            Self::Tls(receiver) => Stream::encrypted(receiver).map(Outlet::Stream),
        }
    }
}

impl Outlet {
    /// Returns once `text` has been received.
    pub(super) fn deliver(self, text: &[u8], media_type: &str) -> io::Result<()> {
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
            Self::Stream(stream) => stream.deliver(text),
            Self::Http(url) => post(&url, text, media_type),
        }
    }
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
            Some(("tls", _)) => TlsReceiver::at(text).map(Self::Tls).ok_or("write tls://HOST:PORT"),
            Some(("http" | "https", _)) if text.parse::<Url>().is_ok() => {
                Ok(Self::Http(text.to_owned()))
            }
            Some(("udp", _)) => Err("UDP can lose lines unnoticed; use tcp://HOST:PORT"),
            Some(_) => Err("give a file, tcp://HOST:PORT, tls://HOST:PORT, or an HTTP URL"),
        }
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::StandardOutput => f.write_str("standard output"),
            Self::File(path) => path.display().fmt(f),
            Self::Tcp(address) => write!(f, "tcp://{address}"),
            Self::Tls(receiver) => receiver.fmt(f),
            // The rest of a URL may hold a secret.
            Self::Http(url) => {
                let url = Url::parse(url).map_err(|_| fmt::Error)?;
                f.write_str(&url.origin().ascii_serialization())
            }
        }
    }
}
