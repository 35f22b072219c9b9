//! The arguments of requests, as far as this adapter uses them. Other fields are ignored.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::wire::Request;

impl Request {
    pub fn arguments<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(self.arguments_and_rest()?.0)
    }

    /// With the names of the fields that `T` does not have.
    pub fn arguments_and_rest<T: DeserializeOwned>(&self) -> Result<(T, Vec<String>)> {
        let (none, mut rest) = (json!({}), Vec::new());
        let arguments = if self.arguments.is_null() { &none } else { &self.arguments };
        let mut note = |field: serde_ignored::Path| rest.push(field.to_string());
        let read = serde_path_to_error::deserialize(serde_ignored::Deserializer::new(arguments, &mut note));
        Ok((read.with_context(|| format!("bad arguments for {}", self.command))?, rest))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Initialize {
    #[serde(rename = "clientID")]
    pub client_id: Option<String>,
    pub lines_start_at1: Option<bool>,
    pub columns_start_at1: Option<bool>,
    pub path_format: Option<String>,
}

#[derive(Deserialize)]
pub struct Attach {
    pub job: Option<String>,
    pub catch: Option<String>,
    pub replay: Option<String>,
    pub code: Option<PathBuf>,
    pub open: Option<String>,
    pub cwd: Option<PathBuf>,
    pub cluster: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Disconnect {
    pub terminate_debuggee: Option<bool>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Source {
    pub path: Option<String>,
    pub source_reference: Option<usize>,
}

/// For `setBreakpoints`, and with no source for `setFunctionBreakpoints`.
#[derive(Deserialize)]
pub struct SetBreakpoints {
    #[serde(default)]
    pub source: Source,
    pub breakpoints: Option<Vec<Breakpoint>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Breakpoint {
    pub line: Option<u32>,
    pub name: Option<String>,
    pub condition: Option<String>,
    pub hit_condition: Option<String>,
    pub log_message: Option<String>,
}

#[derive(Deserialize)]
pub struct SetExceptionBreakpoints {
    pub filters: Vec<String>,
}

/// For `continue`, `pause`, each step and `exceptionInfo`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OnThread {
    pub thread_id: u32,
    pub single_thread: Option<bool>,
    pub target_id: Option<usize>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StackTrace {
    pub thread_id: u32,
    pub start_frame: Option<usize>,
    pub levels: Option<usize>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OnFrame {
    pub frame_id: u32,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Variables {
    pub variables_reference: u32,
    pub filter: Option<String>,
    pub start: Option<u32>,
    pub count: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Completions {
    pub frame_id: Option<u32>,
    pub text: String,
    pub line: Option<u32>,
    pub column: usize,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Evaluate {
    pub expression: String,
    pub frame_id: Option<u32>,
    /// `repl` for the debug console.
    pub context: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct FetchSource {
    pub source: Option<Source>,
    pub source_reference: Option<usize>,
}

pub fn capabilities() -> Value {
    json!({
        "supportsConfigurationDoneRequest": true,
        "supportsFunctionBreakpoints": true,
        "supportsConditionalBreakpoints": true,
        "supportsHitConditionalBreakpoints": true,
        "supportsCompletionsRequest": true,
        "completionTriggerCharacters": [".", ":"],
        "supportsLogPoints": true,
        "supportsEvaluateForHovers": true,
        "supportsStepInTargetsRequest": true,
        "supportsSingleThreadExecutionRequests": true,
        "supportsDelayedStackTraceLoading": true,
        "supportsExceptionInfoRequest": true,
        "supportsTerminateRequest": true,
        "supportTerminateDebuggee": true,
        "exceptionBreakpointFilters": [{
            "filter": crate::breakpoints::RAISED,
            "label": "Task raises",
            "description": "Stop in the failed frame when an exception is about to end a task",
            "default": false,
        }, {
            "filter": crate::breakpoints::UNCAUGHT,
            "label": "Script raises",
            "description": "Stop in the failed frame when an exception ends the script",
            "default": true,
        }],
    })
}
