package fleet

import (
	"regexp"
	"strings"
)

var (
	numericColumns = [...]int{columnTowerRate, columnX, columnY, columnLinkRate, columnLinkDelay, columnBackupTowerRate, columnBackupLinkRate, columnBackupLinkDelay}
	// In "1,234" and "1.234" the mark may be a decimal mark or a thousands separator.
	ambiguousNumberPattern = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	numberReplacer         = strings.NewReplacer(",", ".", "\u2212", "-")
)

// normalizeNumbers rewrites numeric cells with a decimal point and the unit of their heading.
func (t *table) normalizeNumbers() {
	decimalMark := t.inferDecimalMark()
	for index := range t.rows {
		for _, column := range numericColumns {
			cell, h := &t.rows[index][column], t.headings[column]
			number, unit := splitUnit(*cell)
			switch {
			case number == "":
				continue
			case countMarks(number) > 1 || strings.ContainsAny(number, " '\u00a0\u202f"):
				t.problems.addCell(index, column, "%s %.80q must be a decimal number without thousands separators", h.text, *cell)
			case t.isAmbiguous(column, number) && !strings.ContainsAny(number, decimalMark):
				t.problems.addCell(index, column, "%s %.80q is ambiguous; remove the thousands separator, or append a 0 to the decimals", h.text, *cell)
			}
			if unit == "" && column != columnX && column != columnY {
				unit = h.unit
			}
			*cell = numberReplacer.Replace(number) + unit
		}
	}
}

func countMarks(number string) int { return strings.Count(number, ",") + strings.Count(number, ".") }

func (t *table) isAmbiguous(column int, number string) bool {
	isDegrees := t.isGeographic() && (column == columnX || column == columnY)
	return !isDegrees && ambiguousNumberPattern.MatchString(number)
}

// inferDecimalMark returns the mark that all unambiguous numbers use, or "" if that is unknown.
func (t *table) inferDecimalMark() string {
	var hasPoint, hasComma bool
	for index := range t.rows {
		for _, column := range numericColumns {
			if number, _ := splitUnit(t.rows[index][column]); countMarks(number) == 1 && !t.isAmbiguous(column, number) {
				hasPoint, hasComma = hasPoint || strings.Contains(number, "."), hasComma || strings.Contains(number, ",")
			}
		}
	}
	switch {
	case hasComma && !hasPoint:
		return ","
	case !hasComma && (hasPoint || t.delimiter == ','):
		return "."
	}
	return ""
}
