//! The times that depend on each other, and their relations, which are checked at compile time.
//!
//! A time that no other depends on stays beside the code that uses it.

use std::time::Duration;

/// Whether these times in a row are shorter than `limit`.
pub const fn is_shorter(times: &[Duration], limit: Duration) -> bool {
    match times {
        [] => !limit.is_zero(),
        [first, rest @ ..] => is_shorter(rest, limit.saturating_sub(*first)),
    }
}

/// The promise to an engineer: a step lands, or says why not, within this time of its command or of a failure.
pub const ERROR_WITHIN: Duration = Duration::from_secs(5);
/// A node that is silent for this long is evicted, and a session reports it lost.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(3);
/// How long a session's word lets a node without a lease move paused threads. No retry follows it sooner.
pub const ASSURANCE: Duration = Duration::from_secs(1);
/// How long a session still gives that word once it has begun to end.
pub const VOUCHES_AFTER_END: Duration = Duration::from_secs(1);
/// How long a session's order to move a thread holds, unless it is renewed. No `MachineLost` for it comes sooner.
pub const MOVE_WITHIN: Duration = Duration::from_secs(1);
/// A channel that is silent for this long ends. A session's does not, and its silence is reported to the voters.
pub const GRACE: Duration = Duration::from_secs(15);
/// The promise to a client that is suspended or cut off: its work is kept for this long, and its waits go on.
pub const CLIENT_MAY_BE_AWAY: Duration = Duration::from_secs(60);
/// A gateway answers pings for a silent client for this long, while its connection is open. The grace time follows.
pub const ANSWER_FOR_CLIENT: Duration = Duration::from_secs(50);
/// A node that has had no lease for this long may be cut off with a session that has expired.
pub const ADRIFT_AFTER: Duration = Duration::from_secs(8);

// The voters and their heartbeats.

/// How long a node is safe from eviction, from when it sent a heartbeat that a majority answered.
pub const LEASE: Duration = SUSPECT_AFTER.saturating_sub(Duration::from_millis(500));
/// The longest time between two heartbeats of a node to one voter.
pub const LONGEST_BEAT_ROUND: Duration = Duration::from_micros(1_666_666);
/// The most that one tick counts for. A voter that was frozen or starved did not hear silence.
pub const LONGEST_VOTER_TICK: Duration = Duration::from_millis(250);
/// In place of `SUSPECT_AFTER`, for the voters alone, while a large share of the nodes is silent.
pub const SUSPECT_CROWD_AFTER: Duration = Duration::from_secs(8);
/// A voter counts a node as alive for this long after its heartbeat.
pub const RECENTLY_HEARD: Duration = Duration::from_secs(2);
/// The voters expire a silent session once no node has listed it as a guest for this long.
pub const SESSION_UNLISTED_FOR: Duration = Duration::from_secs(2);
/// The voters announce a session's expiry again if nodes still report it after this long.
pub const REPEAT_LAPSE_AFTER: Duration = Duration::from_secs(5);

const _: () = {
    assert!(is_shorter(&[LEASE, LONGEST_VOTER_TICK], SUSPECT_AFTER), "a lease ends before any eviction");
    assert!(is_shorter(&[LONGEST_BEAT_ROUND], LEASE), "a lease is renewed before it ends");
    assert!(
        is_shorter(&[LONGEST_BEAT_ROUND], RECENTLY_HEARD),
        "a node counts as alive between its heartbeats"
    );
    assert!(is_shorter(&[LONGEST_BEAT_ROUND], SESSION_UNLISTED_FOR), "a new gateway lists a session in time");
    assert!(
        is_shorter(&[LONGEST_BEAT_ROUND], REPEAT_LAPSE_AFTER),
        "a report can be withdrawn before it counts twice"
    );
    assert!(
        is_shorter(&[SUSPECT_AFTER], SUSPECT_CROWD_AFTER),
        "a crowd's leases end before any eviction too"
    );
    assert!(is_shorter(&[SUSPECT_CROWD_AFTER], GRACE), "a silent node is evicted before its channels end");
};

// What a peer makes of another's silence.

/// How often the network looks at its timers, while anything is in flight.
pub const NET_TICK: Duration = Duration::from_millis(125);
/// A node with nothing in flight ticks this rarely.
pub const IDLE_NET_TICK: Duration = Duration::from_secs(1);
/// The same for a guest. It sets how often its gateway, and the peers that it watches, are pinged while they answer.
pub const CALM_NET_TICK: Duration = Duration::from_millis(500);
/// A gateway or a watched peer is pinged at the first tick that comes this long after its last answer.
pub const CHECK_AFTER: Duration = Duration::from_millis(360);
/// Between pings of a peer that owes an answer.
pub const PROBE_EVERY: Duration = Duration::from_millis(240);
/// An expected node is pinged at the first tick that comes this long after it was last heard.
pub const EXPECTED_WITHIN: Duration = Duration::from_millis(120);
/// A node that owes an answer for this long is quiet: it gets no new work, and its tasks get backups.
pub const QUIET_AFTER: Duration = Duration::from_secs(1);
/// Where answers are prompt, a node from which nothing at all has come is quiet this soon. It is three ticks.
pub const SOONEST_QUIET: Duration = Duration::from_millis(370);
/// Added to `SUSPECT_AFTER` while the silence may be our own gateway's.
pub const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(750);
/// A channel that is in use is pinged after this long a silence.
pub const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(3);
/// The same for a session's shortcut.
pub const KEEP_SHORTCUT_ALIVE_AFTER: Duration = Duration::from_secs(5);

const _: () = {
    assert!(is_shorter(&[EXPECTED_WITHIN], NET_TICK), "an expected node is pinged at the next tick");
    assert!(is_shorter(&[PROBE_EVERY], NET_TICK.saturating_mul(2)), "a probe goes at every second tick");
    assert!(is_shorter(&[CHECK_AFTER], CALM_NET_TICK), "a calm guest checks at every tick");
    assert!(is_shorter(&[SOONEST_QUIET], NET_TICK.saturating_mul(3)), "three ticks can find a node quiet");
    assert!(is_shorter(&[SOONEST_QUIET], QUIET_AFTER), "they bound the patience with a quiet node");
    assert!(is_shorter(&[QUIET_AFTER], SUSPECT_AFTER), "backups start before an eviction");
    assert!(
        is_shorter(&[KEEP_ALIVE_AFTER, LEASE, ADRIFT_AFTER, ASSURANCE], GRACE),
        "a session's bare word runs out before the session can expire"
    );
    assert!(is_shorter(&[KEEP_ALIVE_AFTER, IDLE_NET_TICK], GRACE), "a live channel does not end");
    assert!(
        is_shorter(&[CLIENT_MAY_BE_AWAY, KEEP_ALIVE_AFTER], ANSWER_FOR_CLIENT.saturating_add(GRACE)),
        "a client that comes back in time finds its channels"
    );
    assert!(is_shorter(&[KEEP_SHORTCUT_ALIVE_AFTER, CALM_NET_TICK], GRACE), "a live shortcut does not end");
    assert!(
        is_shorter(&[SUSPECT_AFTER, BENEFIT_OF_DOUBT, CALM_NET_TICK], ERROR_WITHIN),
        "a session reports a silent machine in time"
    );
};

// Getting round a bad link or gateway.

/// A link whose frames have no receipt for this long is routed around.
pub const LINK_STALLED_AFTER: Duration = Duration::from_millis(600);
/// A relay through which no echo returns for this long is replaced.
pub const CHANGE_RELAY_AFTER: Duration = Duration::from_millis(700);
/// A stalled link is then closed, as a proxy on the way can hide its losses from TCP.
pub const CLOSE_STALLED_AFTER: Duration = Duration::from_secs(5);
/// A link of the backbone is used at least this often.
pub const KEEP_WARM_AFTER: Duration = Duration::from_secs(20);
/// Overlay networks and NATs may forget a path after half a minute, so no link stays idle for that long.
pub const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(25);
/// A gateway that leaves a frame unanswered for this long may be why another node seems quiet.
pub const GATEWAY_STALLED_AFTER: Duration = Duration::from_millis(200);
/// A gateway that leaves a frame unanswered for this long is no longer relied on to judge other peers.
pub const DOUBT_GATEWAY_AFTER: Duration = Duration::from_millis(500);
/// After this long at most, the guest moves to another gateway.
pub const LEAVE_GATEWAY_AFTER: Duration = Duration::from_secs(1);

const _: () = {
    assert!(
        is_shorter(&[LINK_STALLED_AFTER, CHANGE_RELAY_AFTER], SUSPECT_AFTER),
        "two relays are tried before a node is suspected"
    );
    assert!(
        is_shorter(&[LINK_STALLED_AFTER], CLOSE_STALLED_AFTER),
        "a link has a detour before it is closed"
    );
    assert!(is_shorter(&[CLOSE_STALLED_AFTER], GRACE), "a link is dialled afresh before its channel ends");
    assert!(is_shorter(&[KEEP_WARM_AFTER, IDLE_NET_TICK], CLOSE_IDLE_AFTER), "the backbone stays open");
    assert!(is_shorter(&[NET_TICK], GATEWAY_STALLED_AFTER), "a receipt may wait for a tick");
    assert!(
        is_shorter(&[DOUBT_GATEWAY_AFTER], LEAVE_GATEWAY_AFTER),
        "a gateway is doubted before it is left"
    );
    assert!(
        is_shorter(&[LEAVE_GATEWAY_AFTER], SUSPECT_AFTER),
        "a dead gateway is left before other nodes are suspected"
    );
};

// What a session, its agents and their tracers expect of each other.

/// The longest wait for peers to acknowledge an edit, an attach or a listing.
pub const ACK_WITHIN: Duration = Duration::from_secs(4);
/// How long a node waits for a worker to look at a slow call. Native code may keep Python's lock for ever.
pub const EXAMINE_WITHIN: Duration = Duration::from_millis(1500);
/// How long a snapshot waits for its reprs, whose worker may be gone. Their copy has 3 seconds.
pub const REPRS_WITHIN: Duration = Duration::from_secs(4);
/// An attach is several waits in a row, which share this time.
pub const ATTACH_WITHIN: Duration = Duration::from_millis(4500);
/// Once that is used up, each of its last two waits still gets this.
pub const SHORTEST_ATTACH_WAIT: Duration = Duration::from_millis(250);
/// The longest that a catch's match waits for an attach to come down to it. An eviction takes far less.
pub const MATCH_WAITS: Duration = Duration::from_secs(10);
/// How often its node is told to keep it meanwhile, and how soon an attach that fell short is repeated.
pub const MATCH_ROUND: Duration = Duration::from_millis(250);
/// A matching task runs on if the session says nothing of it for this long.
pub const KEEP_MATCH_FOR: Duration = Duration::from_secs(2);
/// A tracer keeps a failed task's frames for a catch this long, unless its agent answers.
pub const KEEP_FAILED_FRAMES_FOR: Duration = Duration::from_secs(15);
/// The time limit on typed code that may import a library, or move a large value.
pub const LONGEST_EVALUATION: Duration = Duration::from_secs(10);
/// The session's longest wait for a tracer whose node still answers.
pub const TRACER_ANSWERS_WITHIN: Duration = Duration::from_secs(15);
/// A task that resumed this lately is still adopted by a retried ancestor.
pub const LATELY_PAUSED: Duration = Duration::from_secs(60);
/// How long an orphan that is no longer paused, or its result, waits to be adopted.
pub const ADOPTION_PATIENCE: Duration = Duration::from_secs(60);
/// A task that may stop asks again for a preforked worker after this long. Each stop does too.
pub const RENEW_PREPARE_AFTER: Duration = Duration::from_secs(10);
/// For this long after a `Prepare`, a worker is kept empty for the session's step.
pub const PREPARED_FOR: Duration = Duration::from_secs(30);
/// How often a runtime reports that a session is silent.
pub const REPORT_SILENCE_EVERY: Duration = Duration::from_secs(1);
/// A node passes a client's report of that on to the voters for this long.
pub const SILENCE_RELAYED_FOR: Duration = Duration::from_secs(3);

const _: () = {
    assert!(
        is_shorter(&[SUSPECT_AFTER, BENEFIT_OF_DOUBT], ACK_WITHIN),
        "a silent peer is reported before a wait for it ends"
    );
    assert!(is_shorter(&[ACK_WITHIN], ERROR_WITHIN), "a wait for a silent peer ends in time");
    assert!(
        !is_shorter(&[ERROR_WITHIN], ATTACH_WITHIN.saturating_add(SHORTEST_ATTACH_WAIT.saturating_mul(2))),
        "an attach ends in time"
    );
    assert!(is_shorter(&[SUSPECT_CROWD_AFTER], MATCH_WAITS), "a match outwaits an eviction");
    assert!(is_shorter(&[MATCH_ROUND], KEEP_MATCH_FOR), "a match is renewed before it runs on");
    assert!(
        is_shorter(&[MATCH_WAITS, KEEP_MATCH_FOR], KEEP_FAILED_FRAMES_FOR),
        "the agent answers before the tracer gives up"
    );
    assert!(
        is_shorter(&[LONGEST_EVALUATION], TRACER_ANSWERS_WITHIN),
        "the tracer answers before the session gives up"
    );
    assert!(
        !is_shorter(&[ADOPTION_PATIENCE], LATELY_PAUSED),
        "a node keeps an orphan for as long as its session looks for it"
    );
    assert!(is_shorter(&[RENEW_PREPARE_AFTER], PREPARED_FOR), "a preforked worker is kept between requests");
    assert!(
        is_shorter(&[REPORT_SILENCE_EVERY, LONGEST_BEAT_ROUND], SILENCE_RELAYED_FOR),
        "a client's report reaches every voter"
    );
};
