//! Credentials, the cluster file, and callers that are turned away.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use hopstep_net::{Authority, Cluster, Credential, Error, Event, Listener, Net, dial};
use hopstep_protocol::{GuestKind, Identity, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::world::{PATIENCE, Peer, World, exchange};

async fn refusal(world: &World, credential: &Credential) -> Error {
    let connected = timeout(PATIENCE, Net::guest(&world.cluster, credential, GuestKind::Client, None)).await;
    connected.unwrap().err().expect("it was let in")
}

#[tokio::test]
async fn saved_files_are_private_and_load_again() {
    let (world, [_node]) = World::start(&[]).await;
    let folder = tempfile::tempdir().unwrap();
    let [authority, credential, cluster] =
        ["authority.pem", "ada.pem", "cluster.json"].map(|it| folder.path().join(it));
    world.authority.save(&authority).unwrap();
    let ada = Identity { user: "adá".into(), role: Role::Oncall };
    Authority::load(&authority).unwrap().issue(&ada).unwrap().save(&credential).unwrap();
    for path in [&authority, &credential] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    Cluster { credential: "ada.pem".into(), ..world.cluster.clone() }.save(&cluster).unwrap();
    fs::write(&cluster, format!("\u{feff}{}", fs::read_to_string(&cluster).unwrap().replace('\n', "\r\n")))
        .unwrap();

    let loaded = Cluster::load(&cluster).unwrap();
    let credential = Credential::load(&loaded.credential).unwrap();
    assert_eq!(credential.identity(), &ada);
    assert!(Net::guest(&loaded, &credential, GuestKind::Tool, None).await.is_ok());
    for wrong in [authority, cluster, folder.path().join("missing")] {
        assert!(Credential::load(&wrong).unwrap_err().to_string().contains(wrong.to_str().unwrap()));
    }
    assert!(matches!(
        world.authority.issue(&Identity { user: "a\nb".into(), ..ada }),
        Err(Error::BadUser(_))
    ));
}

#[tokio::test]
async fn another_clusters_credential_is_refused() {
    let ((world, [_node]), (other, [])) = (World::start(&[]).await, World::start(&[]).await);
    let error = refusal(&world, &other.credential("ada", Role::Operator)).await;
    assert!(error.to_string().contains("not this cluster's"), "{error}");
}

#[tokio::test]
async fn a_cluster_that_is_down_is_an_error() {
    let (world, [mut node]) = World::start(&[]).await;
    node.kill().await;
    assert!(matches!(refusal(&world, &world.credential("ada", Role::Engineer)).await, Error::NoNode(_)));
}

#[tokio::test]
async fn a_revoked_credential_is_dropped_and_stays_out() {
    let (world, [mut node]) = World::start(&[]).await;
    let lost_laptop = world.credential("ada", Role::Engineer);
    let mut old =
        Peer::drive(Net::guest(&world.cluster, &lost_laptop, GuestKind::Client, None).await.unwrap());
    let revoked = [lost_laptop.fingerprint().to_owned(), "bob".to_owned()];
    node.ask(|net| net.set_revoked(revoked)).await;
    assert!(old.next(PATIENCE, |it| matches!(it, Event::Refused(_))).await.is_some());
    for credential in [lost_laptop, world.credential("bob", Role::Operator)] {
        assert!(matches!(refusal(&world, &credential).await, Error::Revoked(_)));
    }
    exchange(&mut world.guest("ada", "n0").await, &mut node, 0..1).await;
}

#[tokio::test]
async fn streams_are_for_nodes_alone() {
    let (world, []) = World::start(&[]).await;
    let (node, operator) = (world.credential("node", Role::Node), world.credential("ada", Role::Operator));
    assert!(matches!(Listener::bind("127.0.0.1:0", &operator), Err(Error::NotANode(_))));
    let (listener, mut incoming) = Listener::bind("127.0.0.1:0", &node).unwrap();
    let address = listener.local_addr().to_string();
    assert!(matches!(dial(&address, &operator).await, Err(Error::Refused { .. })));

    let mut near = dial(&address, &node).await.unwrap();
    let mut far = incoming.accept().await.unwrap();
    for frame in [vec![], vec![1; 3 << 20], vec![2]] {
        let (sent, received) = tokio::join!(near.writer.send(&frame), far.reader.recv());
        assert!(sent.is_ok() && received.unwrap() == frame);
    }
    drop(far);
    assert!(near.reader.recv().await.is_err());
}

#[tokio::test]
async fn garbage_and_silence_end_only_their_own_connections() {
    let (world, [mut node]) = World::start(&[]).await;
    let address = &world.members[0].address;
    let (silent, mut garbage) =
        (TcpStream::connect(address).await.unwrap(), TcpStream::connect(address).await.unwrap());
    garbage.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    exchange(&mut world.guest("ada", "n0").await, &mut node, 0..10).await;
    for mut connection in [garbage, silent] {
        assert!(timeout(2 * PATIENCE, connection.read_to_end(&mut Vec::new())).await.is_ok());
    }
}

#[tokio::test]
async fn an_oversized_frame_ends_only_its_own_link() {
    let (world, [mut node]) = World::start(&[]).await;
    let (mut rude, mut polite) = (world.guest("ada", "n0").await, world.guest("bob", "n0").await);
    rude.tell(|net| _ = net.request(vec![0; 9 << 20].into()));
    rude.expect(PATIENCE, Event::Gateway(node.id)).await;
    rude.kill().await;
    exchange(&mut polite, &mut node, 0..10).await;
    assert_eq!(polite.next(std::time::Duration::ZERO, |it| matches!(it, Event::Gateway(_))).await, None);
}
