//! Reads a launch's `envFile`: lines of `NAME=VALUE`, with a shell's quotes and `$NAME`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

/// `$NAME` is what the file has set so far, or else `inherited`.
pub fn parse(text: &str, inherited: impl Fn(&str) -> Option<String>) -> Result<BTreeMap<String, String>> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    let (mut reader, mut entries) = (Reader(&text), BTreeMap::<String, String>::new());
    while reader.skip_to_entry() {
        let line = text[..text.len() - reader.0.len()].matches('\n').count() + 1;
        let entry = reader.entry(&|name| entries.get(name).cloned().or_else(|| inherited(name)));
        let (name, value) = entry.with_context(|| format!("line {line}"))?;
        entries.insert(name.to_owned(), value);
    }
    Ok(entries)
}

type Variables<'a> = &'a dyn Fn(&str) -> Option<String>;

/// The text that is left.
struct Reader<'a>(&'a str);

fn is_blank(letter: char) -> bool {
    matches!(letter, ' ' | '\t')
}

fn is_of_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

impl<'a> Reader<'a> {
    fn take_while(&mut self, counts: impl Fn(char) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.find(|it| !counts(it)).unwrap_or(self.0.len()));
        self.0 = rest;
        taken
    }

    fn take(&mut self, start: &str) -> bool {
        self.0.strip_prefix(start).map(|rest| self.0 = rest).is_some()
    }

    fn letter(&mut self) -> Option<char> {
        self.0.chars().next().inspect(|it| self.0 = &self.0[it.len_utf8()..])
    }

    /// False at the end.
    fn skip_to_entry(&mut self) -> bool {
        loop {
            self.take_while(char::is_whitespace);
            if !self.take("#") {
                return !self.0.is_empty();
            }
            self.take_while(|it| it != '\n');
        }
    }

    fn entry(&mut self, variables: Variables<'_>) -> Result<(&'a str, String)> {
        self.take("export ");
        self.take_while(is_blank);
        let name = self.take_while(|it| is_of_name(it) || it == '.');
        self.take_while(is_blank);
        ensure!(!name.is_empty() && self.take("="), "it is not NAME=VALUE");
        let is_comment = !self.take_while(is_blank).is_empty() && self.0.starts_with('#');
        let value = if is_comment { String::new() } else { self.word(variables)? };
        let rest = self.take_while(|it| it != '\n').trim_start();
        ensure!(rest.is_empty() || rest.starts_with('#'), "a value with a space needs quotes");
        Ok((name, value))
    }

    fn word(&mut self, variables: Variables<'_>) -> Result<String> {
        let (mut value, mut is_quoted) = (String::new(), false);
        while is_quoted || self.0.starts_with(|it: char| !it.is_whitespace()) {
            match self.letter().context("a quote is not closed")? {
                '"' => is_quoted = !is_quoted,
                '\'' if !is_quoted => {
                    value += self.take_while(|it| it != '\'');
                    ensure!(self.take("'"), "a quote is not closed");
                }
                '\\' => match self.letter() {
                    Some('\n') | None => {}
                    // Unlike a shell, as other readers of such files have it.
                    Some('n') if is_quoted => value.push('\n'),
                    Some(it) if is_quoted && !"$\"\\`".contains(it) => value.extend(['\\', it]),
                    Some(it) => value.push(it),
                },
                '$' => value += &self.variable(variables)?,
                other => value.push(other),
            }
        }
        Ok(value)
    }

    fn variable(&mut self, variables: Variables<'_>) -> Result<String> {
        let is_braced = self.take("{");
        let name = self.take_while(is_of_name);
        let value = variables(name).unwrap_or_default();
        if !is_braced {
            return Ok(if name.is_empty() { "$".to_owned() } else { value });
        }
        let default = if self.take(":-") { self.take_while(|it| !"}$\n".contains(it)) } else { "" };
        if !self.take("}") {
            bail!("only ${{NAME}} and ${{NAME:-text}} are replaced");
        }
        Ok(if value.is_empty() { default.to_owned() } else { value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<String> {
        Ok(parse(text, |it| (it == "DB").then(|| "production".to_owned()))?.remove("A").unwrap())
    }

    #[test]
    fn values_are_a_shells() {
        let cases = [
            ("DATA_DIR=/srv\nA=$DATA_DIR/out", "/srv/out"),
            ("DB=test\r\nA=db/$DB\r\n", "db/test"),
            ("A=${DB}_2\nDB=test", "production_2"),
            ("# a note\n\nexport A = 'a $DB' # another", "a $DB"),
            ("A=\"$DB \\$DB \\\"\\d\n'\\n\"", "production $DB \"\\d\n'\n"),
            ("A=${NONE:-b c}$NONE#$", "b c#$"),
            ("A= # nothing", ""),
            ("A=a\\ b", "a b"),
        ];
        for (text, value) in cases {
            assert_eq!(read(text).unwrap(), value, "{text}");
        }
    }

    #[test]
    fn an_error_names_its_line() {
        for line in ["A b", "A=b c", "A='b", "A=\"b", "A=${DB%x}", "=b"] {
            assert_eq!(read(&format!("B=1\n{line}\n")).unwrap_err().to_string(), "line 2", "{line}");
        }
    }
}
