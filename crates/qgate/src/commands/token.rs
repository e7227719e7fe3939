//! `qgate token`

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use jiff::{Span, Timestamp, Unit, Zoned};
use qgate_audit::log::Time;
use qgate_config::Plant;
use qgate_config::keys::{self, Token, TokenRole, TokenSecret, Tokens};

/// Give a person or a program a token of its own, revoke one, or list them
///
/// A change takes effect with the next `qgate apply`. The holder enters the token in the console,
/// or puts it in QGATE_TOKEN for qgate's commands.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token and print it. It is stored nowhere
    New {
        /// The plant file
        plant: PathBuf,
        /// The person or program, as the chain is to name it
        name: String,
        /// A viewer sees state and metrics, an auditor also the log, and a recorder also adds notes.
        /// An operator also releases and moves cells and accepts losses, and an admin also signs revisions
        #[arg(long)]
        role: TokenRole,
        /// Limit it to the logs and the cells of this hall
        #[arg(long, value_name = "H")]
        hall: Option<String>,
        /// When it stops working: after a time such as 90d or 8h, or at one such as 2027-06-30
        #[arg(long, value_name = "WHEN", value_parser = expiry)]
        expires: Option<Timestamp>,
    },
    /// End a token for good
    Revoke {
        /// The plant file
        plant: PathBuf,
        /// Its name
        name: String,
    },
    /// List the named tokens
    List {
        /// The plant file
        plant: PathBuf,
    },
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::New { plant, name, role, hall, expires } => {
            let (plant, all) = with_all_tokens(&plant)?;
            println!("{}", keys::make_token((&plant, &all), &name, role, hall, expires)?);
            let variable = TokenSecret::VARIABLE;
            let until = expires.map(|end| format!(", until {end}")).unwrap_or_default();
            eprintln!(
                "Give this token to {name}, for {variable}. It works once you have run `qgate apply`{until}."
            );
        }
        Action::Revoke { plant, name } => {
            let (plant, all) = with_all_tokens(&plant)?;
            keys::revoke_token((&plant, &all), &name)?;
            println!("The token of {name} goes on working until you run `qgate apply`.");
        }
        Action::List { plant } => list(&with_all_tokens(&plant)?.1),
    }
    Ok(ExitCode::SUCCESS)
}

/// Another administrator may have made or revoked tokens.
fn with_all_tokens(file: &Path) -> anyhow::Result<(Plant, Tokens)> {
    let plant = Plant::load(file)?;
    let tokens = super::apply::next_credentials(&plant)?.tokens;
    Ok((plant, tokens))
}

fn list(tokens: &Tokens) {
    let now = Timestamp::now();
    let row = |token: &Token| {
        let state = match token.expires {
            _ if token.revoked => "revoked".into(),
            Some(end) if token.is_valid_at(now) => format!("expires {end}"),
            Some(end) => format!("expired {end}"),
            None => "valid".into(),
        };
        [
            super::revisions::printable(&token.name),
            token.role.to_string(),
            token.hall.clone().unwrap_or("*".into()),
            state,
        ]
    };
    let titles = ["NAME", "ROLE", "HALL", "STATE"].map(String::from);
    let rows = Vec::from_iter([titles].into_iter().chain(tokens.personal().map(row)));
    let [names, halls] =
        [0, 2].map(|column| rows.iter().map(|row| row[column].len()).fold(0, usize::max));
    for [name, role, hall, state] in rows {
        println!("{name:names$}  {role:8}  {hall:halls$}  {state}");
    }
    eprintln!("The shared tokens work too, until `qgate key replace-admin` and `replace-read`.");
}

fn expiry(text: &str) -> Result<Timestamp, String> {
    let after = |span: Span| Zoned::now().checked_add(span)?.timestamp().round(Unit::Second);
    // A span can be written like a time of day.
    let span = text.parse().ok().filter(|_| !text.contains(':'));
    let time = span.map_or_else(|| Some(text.parse::<Time>().ok()?.0), |it| after(it).ok());
    time.ok_or("write it like 90d, 8h, 2027-06-30 or 2027-06-30T18:00:00Z".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_day_with_seconds_is_no_span() {
        let today = |text: &str| text.parse::<Time>().unwrap().0;
        // Midnight may pass meanwhile.
        let (before, parsed) = (today("18:00"), expiry("18:00:00").unwrap());
        assert!([before, today("18:00")].contains(&parsed));
        assert!(expiry("100:00:00").is_err() && expiry("100h").is_ok());
    }
}
