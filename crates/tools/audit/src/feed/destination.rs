//! Where a feed's lines go, and what shows that they got there.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);

/// Where a feed's lines go. It is opened anew for each batch, so a file can be rotated.
#[derive(Clone, Debug, Default)]
pub enum Destination {
    /// A batch counts as received once it is written.
    #[default]
    StandardOutput,
    /// A batch counts as received once it is on disk.
    File(PathBuf),
    /// A host and port. Syslog over TCP has no acknowledgements, but a receiver closes its side
    /// only after reading ours to the end, so that is when a batch counts as received.
    Tcp(String),
}

/// A destination that is open for one batch.
pub(super) enum Outlet {
    StandardOutput,
    File(File, PathBuf),
    Tcp(TcpStream),
}

impl Destination {
    pub(super) fn open(&self) -> io::Result<Outlet> {
        match self {
            Self::StandardOutput => Ok(Outlet::StandardOutput),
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
            Self::Tcp(mut stream) => {
                stream.set_write_timeout(Some(NETWORK_TIMEOUT))?;
                stream.set_read_timeout(Some(NETWORK_TIMEOUT))?;
                stream.write_all(text)?;
                stream.shutdown(Shutdown::Write)?;
                match stream.read(&mut [0])? {
                    0 => stream.take_error()?.map_or(Ok(()), Err),
                    _ => Err(io::Error::other("it answered, which a receiver of lines doesn't")),
                }
            }
        }
    }
}

impl FromStr for Destination {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let has_port =
            |host: &str| host.rsplit_once(':').is_some_and(|(_, p)| p.parse::<u16>().is_ok());
        match text.split_once("://") {
            None if text == "-" => Ok(Self::StandardOutput),
            None => Ok(Self::File(text.into())),
            Some(("tcp", address)) if has_port(address) => Ok(Self::Tcp(address.to_owned())),
            Some(("udp", _)) => Err("UDP can lose lines unnoticed; use tcp://HOST:PORT"),
            Some(_) => Err("give a file, or tcp://HOST:PORT"),
        }
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::StandardOutput => f.write_str("standard output"),
            Self::File(path) => path.display().fmt(f),
            Self::Tcp(address) => write!(f, "tcp://{address}"),
        }
    }
}
