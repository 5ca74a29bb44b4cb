package csvfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps. It replaces the rest by zeros.
const spreadsheetDigitCount = 15

var (
	// numberPattern matches a number in any format, which no header has as a name.
	numberPattern     = regexp.MustCompile(`^\PL*\d\PL*([eE][-+]?\d+)?$`)
	scientificPattern = regexp.MustCompile(`^-?\d([.,]\d+[eE][-+]?|[eE][-+])\d+$`)
	// accountingPattern matches a negative amount in parentheses or with a trailing sign, and a dash for zero.
	accountingPattern = regexp.MustCompile(`^(\([\d.,'’\p{Zs}]+\)|[\d.,'’\p{Zs}]*[-−–—])$`)
	// groupedPattern matches digits with thousands separators, in groups of three or in the Indian style.
	groupedPattern = regexp.MustCompile(`^[1-9](\d{0,2}([.,'’\p{Zs}]\d{3})+|\d?(,\d\d)+,\d{3})$`)
)

func isNotDigit(character rune) bool { return character < '0' || character > '9' }

func isDigits(text string) bool { return text != "" && !strings.ContainsFunc(text, isNotDigit) }

// mayBeRounded reports whether digits has only zeros beyond the precision of a spreadsheet.
func mayBeRounded(digits string) bool {
	return len(digits) > spreadsheetDigitCount && len(strings.TrimRight(digits, "0")) <= spreadsheetDigitCount && digits[0] != '0'
}

func (o Options) checkAmountFormat() error {
	const maxDecimalCount = 18
	if o.DecimalMark != "" && o.DecimalMark != "." && o.DecimalMark != "," {
		return fmt.Errorf(`--decimal-mark %q must be "." or ","`, o.DecimalMark)
	}
	if o.DecimalCount < 0 || o.DecimalCount > maxDecimalCount {
		return fmt.Errorf("--decimals %d must be between 0 and %d", o.DecimalCount, maxDecimalCount)
	}
	return nil
}

// parseAmount returns text as the integer that DEBIT accepts. It never rounds.
func (o Options) parseAmount(text string) (string, error) {
	if o.DecimalCount == 0 && len(text) <= spreadsheetDigitCount && isDigits(text) && text[0] != '0' {
		return text, nil
	}
	digits, isNegative := strings.CutPrefix(strings.Replace(text, "\u2212", "-", 1), "-")
	if !isNegative {
		digits = strings.TrimPrefix(text, "+")
	}
	fraction := ""
	if o.DecimalMark != "" {
		if digits, fraction, _ = strings.Cut(digits, o.DecimalMark); !isDigits(digits) && groupedPattern.MatchString(digits) {
			// Only the first kind of separator is removed, so a second kind is an error below.
			separator := []rune(digits[strings.IndexFunc(digits, isNotDigit):])[0]
			digits = strings.ReplaceAll(digits, string(separator), "")
		}
	}
	if digits == "" && fraction != "" { // SQL Server omits the 0 of an amount below 1.
		digits = "0"
	}
	if !isDigits(digits) || fraction != "" && !isDigits(fraction) {
		return "", o.describeInvalidAmount(text)
	}
	if len(fraction) != 3 { // 1.500 may be 1500 in a file with the other decimal mark.
		fraction = strings.TrimRight(fraction, "0")
	}
	if len(fraction) > o.DecimalCount {
		return "", fmt.Errorf("value %.64q has more digits after --decimal-mark %q than --decimals %d", migrate.MaskDigits(text), o.DecimalMark, o.DecimalCount)
	}
	// A round number, as for "unlimited", has lost nothing.
	const maxRoundDigitCount = 6
	if digits += fraction; mayBeRounded(digits) && len(strings.TrimRight(digits, "0")) > maxRoundDigitCount {
		return "", fmt.Errorf("value %.64q may have been rounded to %d digits by a spreadsheet; if it is exact, set --verbatim-values", migrate.MaskDigits(text), spreadsheetDigitCount)
	}
	if digits += strings.Repeat("0", o.DecimalCount-len(fraction)); isNegative {
		digits = "-" + digits
	}
	amount, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return "", fmt.Errorf("value %.64q does not fit a 64-bit integer", migrate.MaskDigits(text))
	}
	return strconv.FormatInt(amount, 10), nil
}

func (o Options) describeInvalidAmount(text string) error {
	switch {
	case text == "":
		return errors.New("the value is empty")
	case accountingPattern.MatchString(text):
		return fmt.Errorf("value %.64q is not an integer or a plain number, but in an accounting format; write a negative amount with a leading minus sign, and zero as 0", migrate.MaskDigits(text))
	case scientificPattern.MatchString(text):
		return fmt.Errorf("value %.64q is in scientific notation, which drops digits; format the column as a number without an exponent", migrate.MaskDigits(text))
	case o.DecimalMark != "":
		return fmt.Errorf("value %.64q is not a plain number with --decimal-mark %q; remove any currency symbol or unit", migrate.MaskDigits(text), o.DecimalMark)
	}
	return fmt.Errorf("value %.64q is not an integer; with --decimal-mark . the amount 1,234.00 is stored as 1234 by --decimals 0, "+
		"and as 123400 by --decimals 2; --verbatim-values stores text", migrate.MaskDigits(text))
}
