package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	maxAlternativeCount = 4096
	// matchedSeparator replaces each slash of a path before a match. No name contains it, and unlike a slash it is in
	// no range of a character class.
	matchedSeparator = "\x00"
)

var (
	// globToken matches an escaped character, a character class, a run of asterisks, or one character.
	globToken = regexp.MustCompile(`(?s)\\.|\[[!^]?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|\*+|.`)
	// classToken matches a named class, a range, or one character of a character class.
	classToken = regexp.MustCompile(`(?s)\[:\w+:\]|\\?(.)(?:-\\?(.))?`)
)

// expandBraces returns the patterns that the alternatives "{a,b}" of pattern stand for.
func expandBraces(pattern string) (expanded []string, _ error) {
	for pending := []string{pattern}; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		delimiters, err := findFirstBraces(current)
		if err != nil {
			return nil, err
		}
		if delimiters == nil {
			expanded = append(expanded, current)
		}
		for index := 1; index < len(delimiters); index++ {
			before, after := current[:delimiters[0]], current[delimiters[len(delimiters)-1]+1:]
			pending = append(pending, before+current[delimiters[index-1]+1:delimiters[index]]+after)
		}
		if len(expanded)+len(pending)-1 > maxAlternativeCount {
			return nil, fmt.Errorf("it has more than %d alternatives", maxAlternativeCount)
		}
	}
	return expanded, nil
}

// findFirstBraces returns the offsets of the first "{", of its commas and of its "}", or nil.
func findFirstBraces(pattern string) (delimiters []int, _ error) {
	depth := 0
	for _, bounds := range globToken.FindAllStringIndex(pattern, -1) {
		token := pattern[bounds[0]:bounds[1]]
		if token == "{" {
			depth++
		}
		if depth == 1 && slices.Contains([]string{"{", ",", "}"}, token) {
			delimiters = append(delimiters, bounds[0])
		}
		if token == "}" {
			if depth--; depth <= 0 {
				break
			}
		}
	}
	if depth != 0 {
		return nil, errors.New("its braces are unbalanced")
	}
	return delimiters, nil
}

// compileGlob translates a glob of .gitignore to an expression for whole paths with matchedSeparator.
func compileGlob(glob string) (*regexp.Regexp, error) {
	var expression strings.Builder
	tokens := globToken.FindAllString(glob, -1)
	for index := 0; index < len(tokens); index++ {
		token := tokens[index]
		isRecursive := strings.HasPrefix(token, "**") && (index == 0 || tokens[index-1] == "/")
		switch {
		case token == "[" || token == `\` || token == "[]" || token == "[!]" || token == "[^]":
			return nil, fmt.Errorf("%s is incomplete", token)
		case isRecursive && index == len(tokens)-1:
			expression.WriteString(`.+`)
		case isRecursive && tokens[index+1] == "/":
			expression.WriteString(`(?:.*\x00)?`)
			index++
		case token[0] == '*':
			expression.WriteString(`[^\x00]*`)
		case token == "?":
			expression.WriteString(`[^\x00]`)
		case token == "/" || token == `\/`:
			expression.WriteString(`\x00`)
		case token[0] == '[':
			expression.WriteString(translateClass(token[1 : len(token)-1]))
		default:
			expression.WriteString(regexp.QuoteMeta(strings.TrimPrefix(token, `\`)))
		}
	}
	return regexp.Compile(`(?s)^` + expression.String() + `$`)
}

func translateClass(members string) string {
	class := []byte("[")
	if members[0] == '!' || members[0] == '^' {
		class, members = append(class, `^\x00`...), members[1:]
	}
	for _, match := range classToken.FindAllStringSubmatch(members, -1) {
		switch bounds := []rune(match[1] + match[2]); {
		case match[0] == "[:cntrl:]":
			class = append(class, `\x01-\x1f\x7f`...)
		case len(bounds) == 0:
			class = append(class, match[0]...)
		default:
			class = fmt.Appendf(class, `\x{%x}-\x{%x}`, bounds[0], bounds[len(bounds)-1])
		}
	}
	return string(class) + "]"
}
