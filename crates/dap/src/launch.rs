//! A launch configuration, in the forms that editors and people write.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use hopstep_frontend::Script;
use serde::Deserialize;
use serde_json::Value;

/// Fields that an editor acts on itself. So it does on those that start with `__`.
const EDITORS_OWN: [&str; 12] = [
    "type",
    "request",
    "name",
    "preLaunchTask",
    "postDebugTask",
    "presentation",
    "internalConsoleOptions",
    "serverReadyAction",
    "debugServer",
    "linux",
    "osx",
    "windows",
];

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Launch {
    program: Option<PathBuf>,
    module: Option<PathBuf>,
    #[serde(default)]
    args: Value,
    cwd: Option<PathBuf>,
    #[serde(default)]
    env: Value,
    env_file: Option<PathBuf>,
    python: Option<PathBuf>,
    pub cluster: Option<PathBuf>,
    pub stop_on_entry: Option<bool>,
    pub no_debug: Option<bool>,
}

impl Launch {
    pub fn script(&self) -> Result<Script> {
        let (program, is_module) = match (given(&self.program), given(&self.module)) {
            (Some(program), None) => (program.clone(), false),
            (None, Some(module)) => (module.clone(), true),
            (None, None) => bail!("missing field `program` or `module`"),
            (Some(_), Some(_)) => bail!("a launch has either a \"program\" or a \"module\""),
        };
        let cwd = given(&self.cwd).cloned();
        check_cwd(&cwd)?;
        let (args, env) = (self.args().context("bad \"args\"")?, self.env()?);
        Ok(Script { program, is_module, args, cwd, env, ..Script::default() })
    }

    /// A bare name is looked for on the `PATH`.
    pub fn python(&self) -> Result<Option<PathBuf>> {
        let Some(python) = given(&self.python) else { return Ok(None) };
        if python.components().count() == 1 {
            return Ok(Some(python.clone()));
        }
        let path = std::path::absolute(self.cwd.clone().unwrap_or_default().join(python))?;
        ensure!(path.is_file(), "\"python\" is {}, which is not a file", path.display());
        Ok(Some(path))
    }

    fn args(&self) -> Result<Vec<OsString>> {
        let words = match &self.args {
            Value::String(line) => shlex::split(line).context("a quote is not closed")?,
            Value::Array(words) => words.iter().map(word).collect::<Result<_>>()?,
            other if is_empty(other) => Vec::new(),
            _ => bail!("it must be a list or a command line"),
        };
        Ok(words.into_iter().map(Into::into).collect())
    }

    /// `env` goes on top of `envFile`.
    fn env(&self) -> Result<BTreeMap<String, Option<String>>> {
        let mut env = BTreeMap::new();
        if let Some(file) = given(&self.env_file) {
            let path = self.cwd.clone().unwrap_or_default().join(file);
            let unreadable = || format!("cannot read the \"envFile\" {}", path.display());
            let text = std::fs::read_to_string(&path).with_context(unreadable)?;
            let entries =
                crate::env_file::parse(&text, |it| std::env::var(it).ok()).with_context(unreadable)?;
            env.extend(entries.into_iter().map(|(name, value)| (name, Some(value))));
        }
        ensure!(self.env.is_object() || is_empty(&self.env), "bad \"env\": it must map names to values");
        for (name, value) in self.env.as_object().into_iter().flatten() {
            let value = (!value.is_null()).then(|| word(value)).transpose();
            env.insert(name.clone(), value.with_context(|| format!("bad \"env\": {name}"))?);
        }
        Ok(env)
    }
}

pub fn check_cwd(cwd: &Option<PathBuf>) -> Result<()> {
    match given(cwd).filter(|cwd| !cwd.is_dir()) {
        Some(cwd) => bail!("\"cwd\" is {}, which is not a folder", cwd.display()),
        None => Ok(()),
    }
}

/// What to say of the fields of a launch or an attach that nothing has read.
pub fn ignored(mut fields: Vec<String>) -> Option<String> {
    fields.retain(|field| !field.starts_with("__") && !EDITORS_OWN.contains(&field.as_str()));
    (!fields.is_empty()).then(|| format!("hopstep ignores these fields: {}\n", fields.join(", ")))
}

fn given(path: &Option<PathBuf>) -> Option<&PathBuf> {
    path.as_ref().filter(|path| !path.as_os_str().is_empty())
}

/// Lua has one empty table, so Neovim may send a list for a map.
fn is_empty(value: &Value) -> bool {
    value.is_null()
        || value.as_array().is_some_and(Vec::is_empty)
        || value.as_object().is_some_and(|it| it.is_empty())
}

fn word(value: &Value) -> Result<String> {
    match value {
        Value::String(text) => Ok(text.clone()),
        Value::Number(_) | Value::Bool(_) => Ok(value.to_string()),
        _ => bail!("{value} is not text"),
    }
}
