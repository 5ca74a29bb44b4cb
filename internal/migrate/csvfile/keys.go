package csvfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const keyRemedy = "save the original data with this column as text, or set --verbatim-keys if the keys are right"

// alteredKeyPatterns match what a spreadsheet makes of a cell that it takes for a number or a date.
var alteredKeyPatterns = []struct {
	pattern *regexp.Regexp
	problem string
}{
	{scientificPattern, "is in scientific notation"},
	{groupedPattern, "has thousands separators"},
	{regexp.MustCompile(`^\d[\d.,'\p{Zs}]*[.,]00$|^\d+[.,]\d+$`), "is formatted as a decimal number"},
	{regexp.MustCompile(`^\d{4}([-\p{Zs}]\d{3,6}){2,4}$`), "is a formatted card number"},
	{regexp.MustCompile(`^\d\d?[-/.]([A-Z][a-z]{2}([-/.]\d{2,4})?|\d\d?[-/.]\d{2,4})$|^(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)-\d\d$`), "is formatted as a date"},
	{regexp.MustCompile(`^(19|20)\d\d[-/.](0?[1-9]|1[0-2])[-/.][0-3]?\d([ T]\d\d?:\d\d.*)?$|^\d\d?\.? \p{Lu}\p{Ll}{2}( \d{2,4})?$`), "is formatted as a date"},
	{regexp.MustCompile(`^(##+|#N/A|#[A-Z/0]+[!?])$`), "is the error value of a spreadsheet"},
	{regexp.MustCompile(`^['"=]`), "starts with a quote or is a formula"},
}

// placeholderKeys are the labels of a summary row, and the text of a missing value.
var placeholderKeys = []string{"total", "totals", "subtotal", "grand total", "sum", "summe", "gesamt", "null", "nan", "n/a", `\N`}

func hasInvisibleCharacter(text string) bool {
	for len(text) > 0 && ' ' <= text[0] && text[0] <= '~' {
		text = text[1:]
	}
	return strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) || character == utf8.RuneError })
}

func isForeignDigit(character rune) bool {
	return character > unicode.MaxASCII && unicode.IsDigit(character)
}

type keyOccurrence struct {
	key  string
	line int
}

// keyStatistics finds the damage to numeric keys that no single row shows.
type keyStatistics struct {
	// shortest excludes the card numbers, whose lengths differ by issuer.
	shortest, shortestCard, longest keyOccurrence
	// isLongestCard is true if a card number has the length of longest.
	hasLeadingZero, isLongestCard bool
	// rounded is the first key that may be rounded and has a wrong check digit.
	rounded keyOccurrence
	// hasOtherLongKey is true if a long key is neither rounded nor a card number, so that check digits prove nothing.
	hasOtherLongKey bool
}

// checkKey returns an error for a key that is altered by itself, and records any other.
func (s *keyStatistics) checkKey(key string, line int) error {
	if isDigits(key) {
		s.addNumber(keyOccurrence{key, line})
		return nil
	}
	if hasInvisibleCharacter(key) {
		return errors.New("the key has an invisible character; remove it, or set --verbatim-keys")
	}
	if !norm.NFC.IsNormalString(key) || strings.ContainsFunc(key, isForeignDigit) {
		return errors.New("the key has a decomposed accent or a digit other than 0 to 9, so it differs from the key that looks the same; retype it, or set --verbatim-keys")
	}
	if slices.ContainsFunc(placeholderKeys, func(label string) bool { return strings.EqualFold(strings.TrimSuffix(key, ":"), label) }) {
		return fmt.Errorf("key %q marks a total or a missing value; delete the row, or set --verbatim-keys", key)
	}
	if 'a' <= key[0] && key[0] <= 'z' || key[0] == '{' { // No pattern matches, and trying them would take most of the time.
		return nil
	}
	for _, altered := range alteredKeyPatterns {
		if altered.pattern.MatchString(key) {
			return fmt.Errorf("the key %s; %s", altered.problem, keyRemedy)
		}
	}
	return nil
}

func (s *keyStatistics) addNumber(number keyOccurrence) {
	s.hasLeadingZero = s.hasLeadingZero || len(number.key) > 1 && number.key[0] == '0'
	if len(number.key) > len(s.longest.key) {
		s.longest, s.isLongestCard = number, false
	}
	isValid, shortest := isCardNumber(number.key), &s.shortest
	if isValid && issuerPattern.MatchString(number.key) {
		s.isLongestCard, shortest = s.isLongestCard || len(number.key) == len(s.longest.key), &s.shortestCard
	}
	if shortest.line == 0 || len(number.key) < len(shortest.key) {
		*shortest = number
	}
	if isValid {
		return
	}
	if !mayBeRounded(number.key) {
		s.hasOtherLongKey = s.hasOtherLongKey || len(number.key) > spreadsheetDigitCount
	} else if s.rounded.line == 0 {
		s.rounded = number
	}
}

// issuerPattern matches the prefixes with which cards of each length are issued. A leading zero does not change a check digit.
var issuerPattern = regexp.MustCompile(`^(4\d{12}|(30|36|38|39)\d{12}|3[47]\d{13}|[1-9]\d{15}|[2-6]\d{16,18})$`)

// isCardNumber verifies the length and the Luhn check digit.
func isCardNumber(digits string) bool {
	const minLength, maxLength = 13, 19
	sum := 0
	for index := range len(digits) {
		term := int(digits[len(digits)-1-index]-'0') << (index % 2)
		sum += term/10 + term%10
	}
	return sum%10 == 0 && len(digits) >= minLength && len(digits) <= maxLength
}

// checkNumbers must follow the last call of checkKey.
func (s *keyStatistics) checkNumbers() error {
	if !s.isLongestCard && s.shortestCard.line != 0 && (s.shortest.line == 0 || len(s.shortestCard.key) < len(s.shortest.key)) {
		s.shortest = s.shortestCard
	}
	switch {
	case s.rounded.line != 0 && !s.hasOtherLongKey:
		return fmt.Errorf("line %d: the key has a wrong check digit and only zeros after digit %d, where spreadsheets round; %s", s.rounded.line, spreadsheetDigitCount, keyRemedy)
	case s.shortest.line != 0 && len(s.shortest.key) < len(s.longest.key) && !s.hasLeadingZero:
		return fmt.Errorf("line %d: the key is shorter than that on line %d, and may have lost leading zeros; %s", s.shortest.line, s.longest.line, keyRemedy)
	}
	return nil
}
