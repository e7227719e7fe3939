//! An archive in an S3-compatible store.

use std::io::Read;
use std::time::Duration;
use std::{env, fmt, io, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use instant_xml::FromXml;
use md5::{Digest, Md5};
use qgate_history::{Blob, FileName, Storage};
use reqwest::StatusCode;
use reqwest::blocking::{Client, Response};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use crate::error::Error;
use crate::http;
use crate::log::printable;

type Result<T, E = qgate_history::Error> = std::result::Result<T, E>;

/// The objects of a bucket whose keys start alike, like a folder.
#[derive(Clone, Debug)]
pub(crate) struct Prefix {
    client: Client,
    bucket: Bucket,
    credentials: Credentials,
    /// Empty, or ends with a slash.
    prefix: String,
}

/// How long an upload may take. A segment is tens of megabytes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// Stores answer 5xx now and then, and expect to be asked again.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];
/// The codes below 500 with which a store asks for the same request again.
const TRANSIENT_CODES: [&str; 4] =
    ["RequestTimeout", "ConditionalRequestConflict", "OperationAborted", "BadDigest"];
const LISTING_BYTES_MAX: u64 = 16 << 20;
const ERROR_BYTES_MAX: u64 = 64 << 10;

impl Prefix {
    /// Takes `BUCKET/PREFIX`. Credentials come from the environment alone.
    pub(crate) fn from_environment(place: &str) -> Result<Self, Error> {
        let variable = |names: &[&str]| names.iter().find_map(|name| env::var(name).ok());
        let refused =
            |problem: &dyn fmt::Display| Error::Refused(format!("s3://{place}: {problem}"));
        let credentials = Credentials::from_env()
            .ok_or_else(|| refused(&"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"))?;
        let region = variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]).unwrap_or("us-east-1".into());
        let endpoint = variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"])
            .and_then(|url| format!("{}/", url.trim_end_matches('/')).parse().ok())
            .ok_or_else(|| refused(&"set AWS_ENDPOINT_URL to the server's http(s):// address"))?;
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        if name.is_empty() {
            return Err(refused(&"name a bucket"));
        }
        let bucket = Bucket::new(endpoint, UrlStyle::Path, name.to_owned(), region)
            .map_err(|error| refused(&format_args!("AWS_ENDPOINT_URL: {error}")))?;
        let client = http::client(bucket.base_url(), ANSWER_TIMEOUT).map_err(|it| refused(&it))?;
        let parts = prefix.split('/').filter(|part| !part.is_empty());
        Ok(Self {
            client,
            bucket,
            credentials,
            prefix: parts.flat_map(|part| [part, "/"]).collect(),
        })
    }

    pub(crate) fn join(&self, folder: &str) -> Self {
        Self { prefix: format!("{}{folder}/", self.prefix), ..self.clone() }
    }

    pub(crate) fn folders(&self) -> Result<Vec<String>> {
        let names = self.names()?;
        Ok(names.iter().filter_map(|name| name.strip_suffix('/')).map(str::to_owned).collect())
    }

    /// The names of the objects, and of the folders with their slash.
    fn names(&self) -> Result<Vec<String>> {
        let (mut keys, mut token) = (Vec::new(), None::<String>);
        loop {
            let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
            action.with_prefix(self.prefix.as_str());
            action.with_delimiter("/");
            // Asked for this, some servers encode the prefix of each key and some don't.
            action.query_mut().remove("encoding-type");
            token.take().into_iter().for_each(|token| action.with_continuation_token(token));
            let url = action.sign(REQUEST_TIMEOUT);
            let page = self.request("", || {
                let response = success(self.client.get(url.clone()).send()?)?;
                let xml = io::read_to_string(response.take(LISTING_BYTES_MAX))?;
                ListObjectsV2::parse_response(&in_amazons_namespace(&xml))
                    .map_err(|error| Failure::permanent(&error))
            })?;
            keys.extend(page.contents.into_iter().map(|object| object.key));
            keys.extend(page.common_prefixes.into_iter().map(|folder| folder.prefix));
            token = page.next_continuation_token.filter(|token| !token.is_empty());
            if token.is_none() {
                let names = keys.iter().filter_map(|key| key.strip_prefix(&self.prefix));
                return Ok(names.map(str::to_owned).collect());
            }
        }
    }

    fn key(&self, name: FileName) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Makes a request about `name`, again if the failure may pass.
    fn request<T>(
        &self,
        name: impl fmt::Display,
        attempt: impl Fn() -> Result<T, Failure>,
    ) -> Result<T> {
        let mut pauses = RETRY_PAUSES.into_iter();
        loop {
            match (attempt(), pauses.next()) {
                (Ok(answer), _) => return Ok(answer),
                (Err(failure), Some(pause)) if failure.is_transient => thread::sleep(pause),
                (Err(failure), _) => {
                    let (place, cause) = (format!("{self}{name}"), failure.cause);
                    return Err(qgate_history::Error::Io { place, cause });
                }
            }
        }
    }
}

/// Other stores give a listing another namespace, or none, and the parser takes only Amazon's.
fn in_amazons_namespace(listing: &str) -> String {
    const ROOT: &str = "<ListBucketResult";
    let rewritten = listing.split_once(ROOT).and_then(|(prolog, rest)| {
        let (attributes, contents) = rest.split_once('>')?;
        let end = if attributes.ends_with('/') { "/>" } else { ">" };
        let space = "http://s3.amazonaws.com/doc/2006-03-01/";
        Some(format!(r#"{prolog}{ROOT} xmlns="{space}"{end}{contents}"#))
    });
    rewritten.unwrap_or_else(|| listing.to_owned())
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s3://{}/{}", self.bucket.name(), self.prefix)
    }
}

impl Storage for Prefix {
    fn list(&self) -> Result<Vec<FileName>> {
        Ok(self.names()?.iter().filter_map(|name| FileName::parse(name)).collect())
    }

    fn open(&self, name: FileName) -> Result<Option<Box<dyn Blob>>> {
        let url =
            self.bucket.head_object(Some(&self.credentials), &self.key(name)).sign(REQUEST_TIMEOUT);
        let size = self.request(name, || {
            let response = self.client.head(url.clone()).send()?;
            if response.status() == StatusCode::NOT_FOUND {
                return Ok(None);
            }
            let response = success(response)?;
            let length = response.headers().get("content-length");
            let size = length.and_then(|length| length.to_str().ok()?.parse().ok());
            size.map(Some).ok_or_else(|| Failure::permanent(&"the server gave no length"))
        })?;
        Ok(size.map(|size| Box::new(Object { home: self.clone(), name, size }) as _))
    }

    /// An object that exists is kept. Another node wrote it, or an attempt whose answer was lost,
    /// and the archiver reads it back in any case.
    fn add(&self, name: FileName, bytes: &[u8]) -> Result<()> {
        // A bucket with Object Lock takes no object without a checksum.
        let digest = BASE64_STANDARD.encode(Md5::digest(bytes));
        let headers = [("content-md5", &*digest), ("if-none-match", "*")];
        let key = self.key(name);
        let mut action = self.bucket.put_object(Some(&self.credentials), &key);
        headers.iter().for_each(|&(name, value)| action.headers_mut().insert(name, value));
        let url = action.sign(REQUEST_TIMEOUT);
        self.request(name, || {
            let request = self.client.put(url.clone()).timeout(REQUEST_TIMEOUT);
            let request = headers.iter().fold(request, |r, &(name, value)| r.header(name, value));
            match request.body(bytes.to_vec()).send() {
                Ok(response) if response.status() == StatusCode::PRECONDITION_FAILED => Ok(()),
                // A store that says so early may reset the connection under its own answer.
                Err(_) if matches!(self.open(name), Ok(Some(_))) => Ok(()),
                response => success(response?).map(drop),
            }
        })
    }

    fn remove(&self, name: FileName) -> Result<()> {
        let key = self.key(name);
        let url = self.bucket.delete_object(Some(&self.credentials), &key).sign(REQUEST_TIMEOUT);
        self.request(name, || match self.client.delete(url.clone()).send()? {
            // Amazon answers 204 for an object that is gone already, and some others 404.
            response if response.status() == StatusCode::NOT_FOUND => Ok(()),
            response => success(response).map(drop),
        })
    }
}

struct Object {
    home: Prefix,
    name: FileName,
    size: u64,
}

impl Blob for Object {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let len = self.size.saturating_sub(offset).min(len as u64);
        if len == 0 {
            return Ok(Vec::new());
        }
        let Prefix { client, bucket, credentials, .. } = &self.home;
        let url =
            bucket.get_object(Some(credentials), &self.home.key(self.name)).sign(REQUEST_TIMEOUT);
        let range = format!("bytes={offset}-{}", offset + len - 1);
        self.home.request(self.name, || {
            let response = success(client.get(url.clone()).header("range", &range).send()?)?;
            let mut bytes = Vec::new();
            response.take(len + 1).read_to_end(&mut bytes)?;
            let whole = bytes.len() as u64 == len;
            whole
                .then_some(bytes)
                .ok_or_else(|| Failure::permanent(&"the server sent another range"))
        })
    }
}

/// Why an object that is listed can't be read.
#[derive(Debug, thiserror::Error)]
#[error(
    "the object is in cold storage; restore it there, and have the bucket's lifecycle rule use a \
     class that can be read at once, or wait for longer than --keep-days"
)]
pub(crate) struct Cold;

struct Failure {
    cause: io::Error,
    is_transient: bool,
}

impl Failure {
    fn permanent(text: &dyn fmt::Display) -> Self {
        Self { cause: io::Error::other(text.to_string()), is_transient: false }
    }
}

impl From<io::Error> for Failure {
    fn from(cause: io::Error) -> Self {
        Self { cause, is_transient: true }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        http::cause(error).into()
    }
}

/// The body of a store's refusal.
#[derive(FromXml)]
#[xml(rename = "Error", rename_all = "PascalCase")]
struct ErrorBody {
    code: String,
    message: Option<String>,
}

fn success(response: Response) -> Result<Response, Failure> {
    let status = response.status();
    let cure = match status {
        _ if status.is_success() => return Ok(response),
        StatusCode::FORBIDDEN => "; check the AWS_* credentials, the region and this clock",
        StatusCode::NOT_FOUND => "; check that the bucket exists",
        _ if status.is_redirection() => "; set AWS_ENDPOINT_URL and AWS_REGION to the bucket's own",
        _ => "",
    };
    let xml = io::read_to_string(response.take(ERROR_BYTES_MAX));
    let body = xml.ok().and_then(|xml| instant_xml::from_str::<ErrorBody>(&xml).ok());
    if body.as_ref().is_some_and(|body| body.code == "InvalidObjectState") {
        return Err(Failure { cause: io::Error::other(Cold), is_transient: false });
    }
    let is_transient = (status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED)
        || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
        || body.as_ref().is_some_and(|body| TRANSIENT_CODES.contains(&&*body.code));
    let reason = body.map(|ErrorBody { code, message }| {
        printable(&format!(" ({code}: {})", message.unwrap_or_default()))
    });
    let text = format!("the server answered {status}{}{cure}", reason.unwrap_or_default());
    Err(Failure { cause: io::Error::other(text), is_transient })
}
