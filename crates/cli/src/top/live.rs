//! The live view.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use hopstep_client::Tool;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::{Style, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{Block, Borders, Row, Table, TableState};
use ratatui::{DefaultTerminal, Frame};

use super::report::Report;
use super::tables;
use crate::table::widths;

const REFRESH_EVERY: Duration = Duration::from_secs(1);
/// A node that takes longer is shown as silent, so that it does not hold up the rest.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);
const KEY_POLL: Duration = Duration::from_millis(50);
const PAGE: u16 = 20;
const KEYS: &str = "q quits, Tab picks a table, arrows scroll. DONE, FAIL and times are of the last minute.";

#[derive(Default)]
struct View {
    summary: Vec<String>,
    tables: Vec<tables::Table>,
    scrolls: [TableState; 3],
    focus: usize,
}

pub fn run(mut tool: Tool) -> Result<()> {
    let (sender, reports) = mpsc::channel();
    let (stop, stopped) = mpsc::channel::<()>();
    let asking = thread::spawn(move || {
        while sender.send(Report::gather(&mut tool, ANSWER_WITHIN)).is_ok()
            && stopped.recv_timeout(REFRESH_EVERY) == Err(mpsc::RecvTimeoutError::Timeout)
        {}
    });
    let outcome = show(&mut ratatui::try_init()?, &reports);
    ratatui::restore();
    // Its goodbye spares every node a wait for a silent peer.
    drop(stop);
    let _ = asking.join();
    outcome
}

fn show(terminal: &mut DefaultTerminal, reports: &Receiver<Result<Report>>) -> Result<()> {
    let mut view = View { summary: vec!["Asking the nodes...".into()], ..View::default() };
    loop {
        terminal.draw(|frame| view.draw(frame))?;
        loop {
            if let Some(report) = reports.try_iter().last().transpose()? {
                (view.summary, view.tables) = (tables::summary(&report), tables::all(&report).into());
                break;
            }
            if event::poll(KEY_POLL)? {
                let Some(key) = event::read()?.as_key_press_event() else { break };
                let scroll = &mut view.scrolls[view.focus];
                match key.code {
                    KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                    KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
                    KeyCode::Tab => view.focus = (view.focus + 1) % view.scrolls.len(),
                    KeyCode::Down | KeyCode::Char('j') => scroll.scroll_down_by(1),
                    KeyCode::Up | KeyCode::Char('k') => scroll.scroll_up_by(1),
                    KeyCode::PageDown => scroll.scroll_down_by(PAGE),
                    KeyCode::PageUp => scroll.scroll_up_by(PAGE),
                    _ => {}
                }
                break;
            }
        }
    }
}

impl View {
    fn draw(&mut self, frame: &mut Frame) {
        let fixed = [self.summary.len() as u16, 1].map(Constraint::Length);
        let [head, body, foot] =
            Layout::vertical([fixed[0], Constraint::Fill(1), fixed[1]]).areas(frame.area());
        let lines = self.summary.iter().enumerate().map(|(index, text)| match index {
            0 => Line::from(text.as_str()).bold(),
            _ => Line::from(text.as_str()).yellow(),
        });
        frame.render_widget(Text::from_iter(lines), head);
        frame.render_widget(Line::from(KEYS).dim(), foot);
        // The last table takes what the others do not need.
        let height = |table: &tables::Table| {
            Constraint::Length((table.rows.len() + 2).min(usize::from(body.height / 3)) as u16)
        };
        let heights =
            self.tables.iter().take(self.scrolls.len() - 1).map(height).chain([Constraint::Fill(1)]);
        let areas = Layout::vertical(heights).split(body);
        for (index, (table, scroll)) in self.tables.iter().zip(&mut self.scrolls).enumerate() {
            let headings = table.headings.iter().map(|heading| heading.to_string()).collect();
            let widths = widths(&[&[headings], &table.rows[..]].concat());
            let title = format!(" {} ({}) ", table.title, table.rows.len());
            let title = if index == self.focus { title.reversed() } else { title.bold() };
            let rows = table.rows.iter().map(|row| Row::new(row.iter().map(String::as_str)));
            let widget = Table::new(rows, widths.into_iter().map(|width| width.min(40) as u16))
                .header(Row::new(table.headings.iter().copied()).dim())
                .block(Block::new().borders(Borders::TOP).title(title))
                .column_spacing(2)
                .row_highlight_style(Style::new().bold());
            frame.render_stateful_widget(widget, areas[index], scroll);
        }
    }
}
