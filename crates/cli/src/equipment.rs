//! What a node is given besides its slots, by `node` and `up` alike.

use std::time::Duration;

use hopstep_protocol::actors::{GPU, MAX_GPUS, Resources, custom_resources};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Equipment {
    /// How many GPUs a node gives out
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_GPUS)))]
    gpus: Option<u32>,
    /// A node's custom resources, such as '{"licence": 2}'
    #[arg(long, value_name = "JSON", value_parser = |text: &str| parse(text).map(|_| text.to_owned()))]
    resources: Option<String>,
    /// Detach a production job once a debugger has paused it for this long in all
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub max_hold: Option<Duration>,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let plain = text.parse().ok().and_then(|it| Duration::try_from_secs_f64(it).ok());
    plain.or_else(|| humantime::parse_duration(text).ok()).ok_or("give seconds, as in 20 or 0.5")
}

fn parse(text: &str) -> Result<Resources, String> {
    custom_resources(serde_json::from_str(text).map_err(|error| error.to_string())?)
}

impl Equipment {
    pub fn resources(&self) -> Resources {
        let gpus = self.gpus.filter(|gpus| *gpus > 0).map(|gpus| (GPU.into(), u64::from(gpus) * 1000));
        self.resources.iter().flat_map(|text| parse(text)).flatten().chain(gpus).collect()
    }

    pub fn or(self, earlier: Self) -> Self {
        Self {
            gpus: self.gpus.or(earlier.gpus),
            resources: self.resources.or(earlier.resources),
            max_hold: self.max_hold.or(earlier.max_hold),
        }
    }

    pub fn arguments(&self) -> impl Iterator<Item = String> {
        let gpus = self.gpus.iter().map(|gpus| format!("--gpus={gpus}"));
        let hold = self.max_hold.map(|limit| format!("--max-hold={}", humantime::format_duration(limit)));
        gpus.chain(hold).chain(self.resources.iter().map(|text| format!("--resources={text}")))
    }
}
