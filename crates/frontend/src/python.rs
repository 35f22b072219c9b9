//! Just enough of Python's tokens to colour source, find functions and launches, and lay out a repr.

use std::ops::{Range, RangeInclusive};

use logos::Logos;

#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    #[regex(r"#[^\n]*", allow_greedy = true)]
    Comment,
    #[regex(r#"[rRbBfFtTuU]{0,2}"([^"\\\n]|\\(.|\n))*""#)]
    #[regex(r#"[rRbBfFtTuU]{0,2}'([^'\\\n]|\\(.|\n))*'"#)]
    #[regex(r#"[rRbBfFtTuU]{0,2}"""("?"?([^"\\]|\\(.|\n)))*""""#)]
    #[regex(r#"[rRbBfFtTuU]{0,2}'''('?'?([^'\\]|\\(.|\n)))*'''"#)]
    Text,
    #[regex(r"[0-9][0-9a-zA-Z_.]*")]
    Number,
    #[regex(r"[a-zA-Z_\u{80}-\u{10ffff}][a-zA-Z0-9_\u{80}-\u{10ffff}]*")]
    Name,
    #[regex(r"[(\[{]")]
    Open,
    #[regex(r"[)\]}]")]
    Close,
    #[token(",")]
    Comma,
    #[token("\n")]
    Newline,
    #[regex(r"[ \t]+")]
    Space,
    Other,
}

const KEYWORDS: &str = "False None True and as assert async await break class continue def del elif else except \
     finally for from global if import in is lambda nonlocal not or pass raise return try while with yield";

pub fn is_keyword(name: &str) -> bool {
    KEYWORDS.split(' ').any(|keyword| keyword == name)
}

/// Every byte of `source` is in exactly one token.
pub fn tokens(source: &str) -> impl Iterator<Item = (Token, Range<usize>)> {
    Token::lexer(source).spanned().map(|(token, span)| (token.unwrap_or(Token::Other), span))
}

/// Whether a file is of the standard library or an installed package, by where Python keeps those.
pub fn is_library(file: &str) -> bool {
    ["/lib/python3", "/site-packages/", "/dist-packages/", "<frozen "].iter().any(|part| file.contains(part))
}

/// With no byte order mark, and `\n` for line ends.
pub fn normalized(source: &str) -> String {
    source.trim_start_matches('\u{feff}').replace("\r\n", "\n")
}

/// Without a comment at its end.
pub fn without_comment(line: &str) -> &str {
    tokens(line)
        .last()
        .filter(|(token, _)| *token == Token::Comment)
        .map_or(line, |(_, span)| &line[..span.start])
}

/// What some lines of Python still lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfinished {
    /// The end of a string in triple quotes.
    Text,
    /// A closing bracket, or what follows a backslash.
    Line,
    /// The end of a block, which only a blank or unindented line shows.
    Block,
}

pub fn unfinished(source: &str) -> Option<Unfinished> {
    let quotes = |(_, span): &(Token, Range<usize>)| {
        let rest = source[span.start..].trim_start_matches(|letter: char| "rRbBfFtTuU".contains(letter));
        ["\"\"\"", "'''"].into_iter().find(|quotes| rest.starts_with(quotes))
    };
    let is_open_text = |token: &(Token, Range<usize>)| {
        let text = &source[token.1.clone()];
        token.0 != Token::Name && quotes(token).is_some_and(|quotes| text.matches(quotes).count() < 2)
    };
    let all = statements(source);
    let has_block =
        all.iter().any(|it| it.tokens.last().is_some_and(|last| last.1 == ":") || it.tokens[0].1 == "@");
    if tokens(source).any(|token| is_open_text(&token)) {
        Some(Unfinished::Text)
    } else if tokens(source).fold(0, |depth, (token, _)| nest(depth, token)) > 0 || source.ends_with('\\') {
        Some(Unfinished::Line)
    } else {
        has_block.then_some(Unfinished::Block)
    }
}

/// A logical line.
struct Statement<'a> {
    lines: RangeInclusive<u32>,
    indent: usize,
    tokens: Vec<(Token, &'a str)>,
}

impl Statement<'_> {
    fn defines(&self, function: &str) -> bool {
        self.tokens.windows(2).take(2).any(|pair| pair[0].1 == "def" && pair[1].1 == function)
    }
}

fn statements(source: &str) -> Vec<Statement<'_>> {
    let mut all: Vec<Statement> = Vec::new();
    let (mut line, mut line_start, mut depth, mut within) = (1, 0, 0usize, false);
    for (token, span) in tokens(source) {
        let text = &source[span.clone()];
        let last_line = line + text.matches('\n').count() as u32;
        match token {
            Token::Newline => {
                within &= depth > 0 || source[..span.start].ends_with('\\');
                line_start = span.end;
            }
            Token::Space | Token::Comment => {}
            _ => {
                if !std::mem::replace(&mut within, true) {
                    all.push(Statement {
                        lines: line..=line,
                        indent: span.start - line_start,
                        tokens: vec![],
                    });
                }
                depth = nest(depth, token);
                if let Some(statement) = all.last_mut() {
                    statement.lines = *statement.lines.start()..=last_line;
                    statement.tokens.push((token, text));
                }
            }
        }
        line = last_line;
    }
    all
}

fn nest(depth: usize, token: Token) -> usize {
    match token {
        Token::Open => depth + 1,
        Token::Close => depth.saturating_sub(1),
        _ => depth,
    }
}

/// A function, as its source shows it.
#[derive(Debug, PartialEq, Eq)]
pub struct Definition {
    /// With its decorators.
    pub lines: RangeInclusive<u32>,
    pub parameters: Vec<String>,
}

/// The innermost function of this name that holds `line`.
pub fn definition(source: &str, function: &str, line: u32) -> Option<Definition> {
    let all = statements(source);
    all.iter().enumerate().rev().filter(|(_, head)| head.defines(function)).find_map(|(index, head)| {
        let decorators = all[..index].iter().rev().take_while(|above| above.tokens[0].1.starts_with('@'));
        let body = all[index + 1..].iter().take_while(|below| below.indent > head.indent);
        let lines =
            *decorators.last().unwrap_or(head).lines.start()..=*body.last().unwrap_or(head).lines.end();
        lines.contains(&line).then(|| Definition { lines, parameters: parameters(head) })
    })
}

fn parameters(head: &Statement) -> Vec<String> {
    let (mut names, mut depth, mut expected) = (Vec::new(), 0, true);
    for &(token, text) in head.tokens.iter().skip_while(|(_, text)| *text != "(") {
        depth = nest(depth, token);
        match (token, depth) {
            (_, 0) => break,
            (Token::Comma, 1) => expected = true,
            (Token::Name, 1) if std::mem::take(&mut expected) => names.push(text.to_owned()),
            _ => {}
        }
    }
    names
}

/// The functions that the statement at `line` names in `f.remote(` or `f.options(...).remote(`,
/// in the order of their launches.
pub fn launches(source: &str, line: u32) -> Vec<String> {
    let Some(statement) = statements(source).into_iter().find(|it| it.lines.contains(&line)) else {
        return Vec::new();
    };
    let (mut words, mut open, mut launched) = (Vec::new(), Vec::new(), Vec::new());
    for &(token, text) in &statement.tokens {
        match token {
            Token::Open => open.push(std::mem::take(&mut words)),
            // What stood between the brackets is dropped, so `f.options(...).remote` reads as a dotted name.
            Token::Close => {
                words = open.pop().unwrap_or_default();
                if let [called @ .., ".", "options", ".", "remote"] | [called @ .., ".", "remote"] =
                    &words[..]
                    && let Some((_, before)) = called.split_last()
                {
                    let owners = before.rchunks_exact(2).take_while(|pair| pair[1] == ".").count();
                    launched.push(called[before.len() - 2 * owners..].concat());
                }
            }
            _ => words.push(text),
        }
    }
    launched
}

/// The names that the statement at `line` gives values with `for`, `lambda` or `:=`.
pub fn bound_names(source: &str, line: u32) -> Vec<&str> {
    let statement = statements(source).into_iter().find(|it| it.lines.contains(&line));
    let (mut names, mut until, mut is_default) = (Vec::new(), None, false);
    let mut tokens = statement.as_ref().map_or(&[][..], |it| &it.tokens);
    while let [(token, text), rest @ ..] = tokens {
        match (*token, *text) {
            (_, "for") => (until, is_default) = (Some("in"), false),
            (_, "lambda") => (until, is_default) = (Some(":"), false),
            (_, "=" | ",") => is_default = *text == "=",
            _ if until == Some(text) => until = None,
            (Token::Name, _) if until.is_some() && !is_default => names.push(*text),
            (Token::Name, _) if matches!(rest, [(_, ":"), (_, "="), ..]) => names.push(*text),
            _ => {}
        }
        tokens = rest;
    }
    names
}

pub fn function_names(source: &str) -> Vec<String> {
    let names: Vec<_> = tokens(source).filter(|(token, _)| *token == Token::Name).collect();
    let defined = names.windows(2).filter(|pair| &source[pair[0].1.clone()] == "def");
    defined.map(|pair| source[pair[1].1.clone()].to_owned()).collect()
}

/// Lays out a repr with one item a line, inside each pair of brackets that does not fit in `width`.
pub fn reflow(repr: &str, width: usize) -> String {
    const MAX_INDENT: usize = 16;
    // A table has a layout of its own.
    if repr.contains('\n') {
        return repr.to_owned();
    }
    let all: Vec<_> = tokens(repr).collect();
    let (mut ends, mut open) = (vec![repr.len(); all.len()], Vec::new());
    for (index, (token, span)) in all.iter().enumerate() {
        match token {
            Token::Open => open.push(index),
            Token::Close => open.pop().into_iter().for_each(|opening| ends[opening] = span.end),
            _ => {}
        }
    }
    let (mut lines, mut line, mut split) = (Vec::new(), String::new(), Vec::new());
    for ((token, span), end) in all.into_iter().zip(ends) {
        let mut wrap = |line: &mut String, depth: usize| {
            lines.push(std::mem::replace(line, "    ".repeat(depth.min(MAX_INDENT))));
        };
        if token == Token::Close && split.pop() == Some(true) {
            wrap(&mut line, split.len());
        }
        if token != Token::Space || !line.trim_start().is_empty() {
            line += &repr[span.clone()];
        }
        if token == Token::Open {
            split.push(line.len() + end - span.end > width && end - span.end > 1);
        }
        if matches!(token, Token::Open | Token::Comma) && split.last() == Some(&true) {
            wrap(&mut line, split.len());
        }
    }
    lines.push(line);
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const SOURCE: &str = r#"import hopstep

@hopstep.remote(
    max_retries=1)
async def price(leg, rates={"a": (1, 2)}, *rest,
                scale: float = 1.0, **more):
    """Prices
def price(not_this):
    """
# a comment at the margin
    return leg

def price(other): return other
"#;

    #[test]
    fn a_definition_spans_its_decorators_strings_and_comments() {
        let found = definition(SOURCE, "price", 11).unwrap();
        assert_eq!(found.lines, 3..=11);
        assert_eq!(found.parameters, ["leg", "rates", "rest", "scale", "more"]);
        assert_eq!(definition(SOURCE, "price", 13).unwrap().parameters, ["other"]);
        assert_eq!(definition(SOURCE, "<module>", 1), None);
    }

    #[test]
    fn a_statement_binds_its_loop_variables_parameters_and_named_values() {
        let source = "x = [f(n=(a := b)) for c, (d, e) in g], lambda h=i, *j: k[l:m]\nfor o in p: pass";
        assert_eq!(bound_names(source, 1), ["a", "c", "d", "e", "h", "j"]);
        assert_eq!(bound_names(source, 2), ["o"]);
        assert_eq!(bound_names(source, 3), [""; 0]);
    }

    #[test]
    fn launches_are_found_in_the_order_that_they_happen() {
        let source = "x = total.remote(\n  legs.price.options(node=pick()).remote(a))\nlocal('f.remote(1)')  # g.remote()";
        assert_eq!(launches(source, 1), ["legs.price", "total"]);
        assert_eq!(launches(source, 3), [""; 0]);
    }

    #[test]
    fn input_is_unfinished_inside_a_string_a_bracket_or_a_block() {
        for (source, lack) in [
            ("x[1:] + {'a': '('}  # :", None),
            ("''\"\"", None),
            ("f('''a\nb''')", None),
            ("f('''a\nb", Some(Unfinished::Text)),
            ("r\"\"\"", Some(Unfinished::Text)),
            ("(df\n  .sum()", Some(Unfinished::Line)),
            ("1 + \\", Some(Unfinished::Line)),
            ("for x in xs:\n  print(x)", Some(Unfinished::Block)),
            ("@cache", Some(Unfinished::Block)),
        ] {
            assert_eq!(unfinished(source), lack, "{source}");
        }
    }

    #[test]
    fn only_brackets_that_do_not_fit_are_split() {
        let laid_out = reflow("{'legs': [1, 2], 'note': 'a, (b'}", 24);
        assert_eq!(laid_out, "{\n    'legs': [1, 2],\n    'note': 'a, (b'\n}");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn tokens_cover_any_text(source in "(def f|f.remote|[(\\[{}\\]),'\"#\\\\\n @:]|\\PC){0,60}") {
            prop_assert_eq!(&tokens(&source).map(|(_, span)| &source[span]).collect::<String>(), &source);
            definition(&source, "f", 1);
            launches(&source, 1);
        }

        #[test]
        fn reflow_changes_only_white_space(repr in "([(\\[{}\\]), ']|\\PC){0,200}", width in 0usize..40) {
            let bare = |text: &str| text.split_whitespace().collect::<String>();
            prop_assert_eq!(bare(&reflow(&repr, width)), bare(&repr));
        }
    }
}
