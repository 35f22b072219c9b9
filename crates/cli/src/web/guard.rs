//! Who may read the pages. Other users of the machine lack the token, and other sites cannot give our `Host`.

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

/// `token` is its hash, as those compare in constant time.
pub async fn guard(State(token): State<blake3::Hash>, request: Request, next: Next) -> Response {
    // Any port, as it may be forwarded from another.
    let host = request.headers().get(header::HOST).and_then(|it| Authority::try_from(it.as_bytes()).ok());
    if !host.is_some_and(|it| ["127.0.0.1", "localhost", "[::1]"].contains(&it.host())) {
        return (StatusCode::FORBIDDEN, "Open this as 127.0.0.1 or localhost.\n").into_response();
    }
    let mut pairs = request.uri().query().unwrap_or_default().split('&');
    if !pairs.find_map(|it| it.strip_prefix("token=")).is_some_and(|it| blake3::hash(it.as_bytes()) == token)
    {
        return (StatusCode::FORBIDDEN, "Use the URL that `hopstep web` printed, with its token.\n")
            .into_response();
    }
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, next.run(request).await).into_response()
}
