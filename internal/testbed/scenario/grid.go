package scenario

import (
	"cmp"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// grid is a spatial index of points in the unit square.
type grid struct {
	points []fleet.Location
	side   int
	cells  [][]int
}

func newGrid(points []fleet.Location) *grid {
	g := &grid{points: points, side: int(math.Sqrt(float64(len(points))/4)) + 1}
	g.cells = make([][]int, g.side*g.side)
	for index, point := range points {
		cell := g.toCell(point.Y)*g.side + g.toCell(point.X)
		g.cells[cell] = append(g.cells[cell], index)
	}
	return g
}

func (g *grid) toCell(coordinate float64) int {
	return min(max(int(coordinate*float64(g.side)), 0), g.side-1)
}

// findNearest returns the indexes of the count points nearest to center, nearest first.
// count must not exceed the number of points.
func (g *grid) findNearest(center fleet.Location, count int) []int {
	type candidate struct {
		squaredDistance float64
		index           int
	}
	candidates := make([]candidate, 0, 2*count)
	for radius := math.Sqrt(0.4 * float64(count) / float64(len(g.points))); len(candidates) < count; radius *= 1.4 {
		candidates = candidates[:0]
		for row := g.toCell(center.Y - radius); row <= g.toCell(center.Y+radius); row++ {
			for column := g.toCell(center.X - radius); column <= g.toCell(center.X+radius); column++ {
				for _, index := range g.cells[row*g.side+column] {
					dx, dy := g.points[index].X-center.X, g.points[index].Y-center.Y
					// The conversions forbid a fused multiply-add, which rounds differently on arm64.
					if squared := float64(dx*dx) + float64(dy*dy); squared <= radius*radius {
						candidates = append(candidates, candidate{squared, index})
					}
				}
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.squaredDistance, b.squaredDistance), a.index-b.index)
	})
	nearest := make([]int, count)
	for i := range nearest {
		nearest[i] = candidates[i].index
	}
	return nearest
}
