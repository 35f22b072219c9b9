//! `hopstep web`: one more guest, which shows a browser what the other commands print (journal/1181).

mod chart;
mod guard;
mod sampler;
mod views;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::{self, State};
use axum::http::StatusCode;
use axum::http::header::{AGE, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::{Router, middleware};
use hopstep_protocol::printable;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};

use self::sampler::Overview;
use crate::connect::cluster_file;
use crate::{block_on, say};

/// Each asks every node.
const VIEWS_AT_ONCE: usize = 6;
const SCRIPT: &str = concat!(
    include_str!("page/parts.js"),
    include_str!("page/cluster.js"),
    include_str!("page/jobs.js"),
    include_str!("page/job.js"),
    include_str!("page/failures.js"),
    include_str!("page/actors.js"),
    include_str!("page/sessions.js"),
    include_str!("page/search.js"),
    include_str!("page/main.js"),
);

#[derive(clap::Args)]
pub struct WebArgs {
    /// The port on 127.0.0.1 [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
}

#[derive(Clone)]
struct Site {
    cluster: PathBuf,
    overview: watch::Receiver<Overview>,
    turns: Arc<Semaphore>,
}

pub fn web(args: WebArgs, cluster: Option<&Path>) -> Result<()> {
    let (cluster, port) = (cluster_file(cluster)?.to_owned(), args.port.unwrap_or(0));
    let overview = sampler::start(cluster.clone())?;
    let token = format!("{:032x}", rand::random::<u128>());
    let page = include_str!("page/index.html").replace("TOKEN", &token);
    let router = Router::new()
        .route("/", get(Html(page)))
        .route("/app.js", get(([(CONTENT_TYPE, "text/javascript; charset=utf-8")], SCRIPT)))
        .route("/style.css", get(([(CONTENT_TYPE, "text/css")], include_str!("page/style.css"))))
        .route("/api/cluster", get(cluster_view))
        .route("/chart/{name}", get(chart))
        .route("/api/{view}/{subject}", get(view))
        .with_state(Site { cluster, overview, turns: Semaphore::new(VIEWS_AT_ONCE).into() })
        .layer(middleware::from_fn_with_state(blake3::hash(token.as_bytes()), guard::guard));
    block_on(async {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        say(format!("http://{}/?token={token}", listener.local_addr()?));
        Ok(axum::serve(listener, router).await?)
    })
}

fn as_json(status: StatusCode, text: String) -> Response {
    (status, [(CONTENT_TYPE, "application/json")], text).into_response()
}

async fn cluster_view(State(site): State<Site>) -> Response {
    let overview = site.overview.borrow();
    let age = overview.taken_at.map_or(0, |at| at.elapsed().as_secs());
    ([(AGE, age)], as_json(StatusCode::OK, overview.json.clone())).into_response()
}

async fn chart(State(site): State<Site>, extract::Path(name): extract::Path<String>) -> Response {
    match chart::draw(&name, &site.overview.borrow().history) {
        Ok(svg) => ([(CONTENT_TYPE, "image/svg+xml")], svg).into_response(),
        Err(why) => (StatusCode::NOT_FOUND, why.to_string()).into_response(),
    }
}

async fn view(
    State(site): State<Site>,
    extract::Path((view, subject)): extract::Path<(String, String)>,
) -> Response {
    let answer = async {
        let turn = site.turns.acquire_owned().await?;
        let ask = move || (views::ask(&site.cluster, &view, &subject), turn).0;
        tokio::task::spawn_blocking(ask).await?
    };
    match answer.await {
        Ok(value) => as_json(StatusCode::OK, value.to_string()),
        Err(why) => {
            as_json(StatusCode::NOT_FOUND, json!({"error": printable(&format!("{why:#}"))}).to_string())
        }
    }
}
