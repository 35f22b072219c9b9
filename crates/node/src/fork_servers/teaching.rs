//! Passing on what this node has learned of a version's imports, and taking in what another has.

use hopstep_protocol::peer::warming::Lesson;
use hopstep_protocol::worker::Profile;
use hopstep_protocol::{BlobId, Import, Needs};

use super::preloads::Preload;
use super::{ForkServers, Server, WORTH_A_SERVER};

impl ForkServers {
    /// What the version's warmest worker has, or is waiting for.
    pub fn lesson(&self, code: BlobId) -> Lesson {
        let Some(variables) = self.lessons.variables(code) else { return Lesson::default() };
        let mut best = Preload::default();
        for server in &self.all {
            let own = server.workers.values().filter(|it| it.code == code).map(|it| &it.imports);
            let most = own.max_by_key(|it| it.libraries.len());
            if most.is_none() && !server.awaited_by.contains(&code) {
                continue;
            }
            let mut all = server.preload.clone();
            let more = most.filter(|it| !it.libraries.is_empty());
            more.iter().flat_map(|it| &it.imports).for_each(|import| _ = all.add(import));
            let all = self.lessons.safe_part(&server.environment, &all);
            best = std::cmp::max_by_key(best, all, |it| (it.libraries.len(), it.imports.len()));
        }
        let in_full = |it: &Import| Import { is_chosen: best.libraries.contains(&it.module), ..it.clone() };
        Lesson { imports: best.imports.iter().map(in_full).collect(), variables }
    }

    /// Whether a worker of the version has libraries that are worth a server, its own or its server's.
    pub fn has_dear_imports(&self, code: BlobId) -> bool {
        self.all.iter().any(|server| {
            let mut own = server.workers.values().filter(|it| it.code == code);
            own.any(|it| it.imports.cpu.saturating_add(server.preload.cpu) >= WORTH_A_SERVER)
        })
    }

    /// Has a server make those imports, which the version's workers then wait for.
    pub fn learn(&mut self, profile: &Profile, mut needs: Needs, mut lesson: Lesson) {
        self.lessons.note_first_variables(profile.code, &lesson.variables);
        let environment = self.environment_for(profile, &mut needs);
        // Which other modules a node has noted is chance, and they are not worth importing the libraries again.
        let has_libraries = |server: &Server| {
            server.environment == environment
                && !server.is_outdated
                && lesson.imports.iter().all(|it| !it.is_chosen || server.preload.has(it))
        };
        if self.all.iter().any(has_libraries) {
            lesson.imports.retain(|it| it.is_chosen);
        }
        self.await_imports(&environment, profile.code, &needs, lesson.imports);
    }
}
