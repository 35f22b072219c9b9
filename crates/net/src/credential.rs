//! A cluster's authority, and the credentials that it issues.
//!
//! A credential is one PEM file: a certificate that names a user and a role, the authority's certificate,
//! and a private key. Only a node's certificate is valid for a server, so TLS itself proves a server's role.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use hopstep_protocol::{Identity, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose,
};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::error::Error;

/// The name that every node's certificate holds, wherever the node runs.
pub(crate) const SERVER_NAME: &str = "node.hopstep.invalid";
/// The largest cluster file or credential.
const MAX_FILE_BYTES: u64 = 16 << 20;
/// The default, P-384, makes a handshake many times dearer.
static KEY_KIND: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ED25519;
const MAX_USER_BYTES: usize = 64;
const ROLES: [(Role, &str); 4] = [
    (Role::Engineer, "engineer"),
    (Role::Oncall, "oncall"),
    (Role::Operator, "operator"),
    (Role::Node, "node"),
];

type Invalid = Box<dyn std::error::Error>;

/// The key that signs a cluster's credentials. Only whoever issues them needs it.
pub struct Authority {
    certificate: String,
    key: KeyPair,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn create() -> Result<Self, Error> {
        let key = KeyPair::generate_for(KEY_KIND)?;
        Ok(Self { certificate: Self::params().self_signed(&key)?.pem(), key })
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let parse = || -> Result<Self, Invalid> {
            let blocks = pem::parse_many(read_private(path)?)?;
            let [certificate, key] = &blocks[..] else { return Err("it is not an authority's file".into()) };
            Ok(Self { certificate: pem::encode(certificate), key: KeyPair::try_from(key.contents())? })
        };
        parse().map_err(|why| Error::file("authority", path, why))
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let text = self.certificate.clone() + &self.key.serialize_pem();
        replace_file(path, &text, 0o600).map_err(|why| Error::file("authority", path, why))
    }

    pub fn issue(&self, identity: &Identity) -> Result<Credential, Error> {
        let user = &identity.user;
        let allowed = |c: char| c.is_alphanumeric() || "._-@".contains(c);
        if user.is_empty() || user.len() > MAX_USER_BYTES || !user.chars().all(allowed) {
            return Err(Error::BadUser(user.clone()));
        }
        let mut params = CertificateParams::default();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::CommonName, user);
        params.distinguished_name.push(DnType::OrganizationalUnitName, ROLES[identity.role as usize].1);
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if identity.role == Role::Node {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names.push(rcgen::SanType::DnsName(SERVER_NAME.try_into()?));
        }
        let key = KeyPair::generate_for(KEY_KIND)?;
        let certificate = params.signed_by(&key, &Issuer::new(Self::params(), &self.key))?;
        Credential::parse(certificate.pem() + &self.certificate + &key.serialize_pem())
            .map_err(|_| Error::Issue(rcgen::Error::CouldNotParseCertificate))
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::CommonName, "hopstep cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages.push(KeyUsagePurpose::KeyCertSign);
        params
    }
}

/// What a certificate says of whoever shows it.
#[derive(Clone, Debug)]
pub(crate) struct Holder {
    pub identity: Identity,
    pub fingerprint: String,
}

impl Holder {
    pub fn of(certificate: &[u8]) -> Option<Self> {
        let (_, parsed) = X509Certificate::from_der(certificate).ok()?;
        let user = parsed.subject().iter_common_name().next()?.as_str().ok()?.to_owned();
        let unit = parsed.subject().iter_organizational_unit().next()?.as_str().ok()?;
        let (role, _) = *ROLES.iter().find(|(_, name)| *name == unit)?;
        let fingerprint = blake3::hash(certificate).to_hex()[..32].to_owned();
        Some(Self { identity: Identity { user, role }, fingerprint })
    }

    pub fn require_node(&self) -> Result<(), Error> {
        match self.identity.role {
            Role::Node => Ok(()),
            _ => Err(Error::NotANode(self.identity.user.clone())),
        }
    }
}

/// Proves a user and a role to one cluster. Cheap to clone.
#[derive(Clone)]
pub struct Credential {
    /// The same in all of one cluster's credentials.
    pub cluster_digest: [u8; 32],
    pub(crate) text: Arc<str>,
    pub(crate) holder: Arc<Holder>,
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Credential {
    pub fn load(path: &Path) -> Result<Self, Error> {
        read_private(path).and_then(Self::parse).map_err(|why| Error::file("credential", path, why))
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        replace_file(path, &self.text, 0o600).map_err(|why| Error::file("credential", path, why))
    }

    /// The fingerprint of the authority that issued it.
    pub fn authority(&self) -> String {
        let certificate = CertificateDer::pem_slice_iter(self.text.as_bytes()).flatten().last();
        blake3::hash(certificate.as_deref().unwrap_or_default()).to_hex()[..32].to_owned()
    }

    pub fn identity(&self) -> &Identity {
        &self.holder.identity
    }

    /// Names this one credential among its user's, for `Net::set_revoked`.
    pub fn fingerprint(&self) -> &str {
        &self.holder.fingerprint
    }

    pub(crate) fn parse(text: String) -> Result<Self, Invalid> {
        const FOREIGN: &str = "it is not a hopstep credential";
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
        let [own, authority] =
            certificates.ok().and_then(|all| <[_; 2]>::try_from(all).ok()).ok_or(FOREIGN)?;
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|_| FOREIGN)?;
        let holder = Holder::of(&own).ok_or(FOREIGN)?;
        let cluster_digest = blake3::derive_key("hopstep: a cluster's authority", &authority);
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        let provider =
            Arc::new(CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![own], key)?;
        server.send_tls13_tickets = 0;
        Ok(Self {
            cluster_digest,
            text: text.into(),
            holder: holder.into(),
            client: client.into(),
            server: server.into(),
        })
    }
}

impl std::fmt::Debug for Credential {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.holder.fmt(f)
    }
}

fn read_private(path: &Path) -> Result<String, Invalid> {
    let text = fs::File::open(path).and_then(read_small)?;
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
        tracing::warn!("others can read {}: run chmod 600 on it", path.display());
    }
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// A wrong path may name something huge or endless.
pub(crate) fn read_small(file: fs::File) -> io::Result<String> {
    let mut bytes = Vec::new();
    if file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("it is over the limit of {} MiB", MAX_FILE_BYTES >> 20)));
    }
    String::from_utf8(bytes).map_err(|_| io::Error::other("it is not UTF-8 text"))
}

/// The file has its mode from its first moment, and is whole even after a power cut.
pub(crate) fn replace_file(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    fs::File::open(folder)?.sync_all()
}
