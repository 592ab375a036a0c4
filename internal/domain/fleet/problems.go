package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// problem is one defect of a station list or fleet file.
type problem struct {
	// position is a line number or, for New, a station's index plus one.
	position int
	message  string
}

// InvalidError lists every defect of the input, in order of position.
type InvalidError struct {
	Problems []string
}

// Error gives one problem per line.
func (e *InvalidError) Error() string { return strings.Join(e.Problems, "\n") }

type cellKey struct{ index, column int }

// problemList collects defects. It keeps only the first of each cell, since later ones follow from it.
type problemList struct {
	// lines maps the index of a station to its line. It is nil if the stations come from no file.
	lines        []int
	invalidCells map[cellKey]bool
	problems     []problem
}

// locate returns the position of the station at index, and its description.
func (p *problemList) locate(index int) (position int, description string) {
	if p.lines == nil {
		return index + 1, fmt.Sprintf("station %d", index+1)
	}
	return p.lines[index], fmt.Sprintf("line %d", p.lines[index])
}

func (p *problemList) isInvalid(index, column int) bool {
	return p.invalidCells[cellKey{index, column}]
}

// addCell records a defect in a column of the station at index.
func (p *problemList) addCell(index, column int, format string, args ...any) {
	if p.isInvalid(index, column) {
		return
	}
	if p.invalidCells == nil {
		p.invalidCells = map[cellKey]bool{}
	}
	p.invalidCells[cellKey{index, column}] = true
	position, description := p.locate(index)
	p.problems = append(p.problems, problem{position, description + ": " + fmt.Sprintf(format, args...)})
}

// addLine records a line that yields no station.
func (p *problemList) addLine(line int, format string, args ...any) {
	p.problems = append(p.problems, problem{line, fmt.Sprintf("line %d: ", line) + fmt.Sprintf(format, args...)})
}

// toError returns an *InvalidError, or nil if there is no defect.
func (p *problemList) toError() error {
	if len(p.problems) == 0 {
		return nil
	}
	slices.SortStableFunc(p.problems, func(a, b problem) int { return cmp.Compare(a.position, b.position) })
	invalid := &InvalidError{}
	for _, problem := range p.problems {
		invalid.Problems = append(invalid.Problems, problem.message)
	}
	return invalid
}
