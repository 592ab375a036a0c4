// Package browsertest opens pages in headless Chromium, for tests.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// pageTimeout ends a test that waits for an element that never appears.
const pageTimeout = 3 * time.Minute

// Viewport is a window size in CSS pixels.
type Viewport struct {
	Name          string
	Width, Height int64
}

// The viewports that every page must fit.
var (
	Desktop = Viewport{Name: "desktop", Width: 1280, Height: 800}
	Phone   = Viewport{Name: "phone", Width: 390, Height: 844}
)

// Page is one tab of a browser that exits with the test.
type Page struct {
	t   testing.TB
	ctx context.Context
}

// Open starts a browser and loads url. It skips the test if chromium is not on PATH.
func Open(t testing.TB, url string, viewport Viewport) *Page {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip(err)
	}
	// A test's context ends before its cleanup, which still has to close the browser.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), pageTimeout)
	t.Cleanup(cancel)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		// The browser's own services must not leave the machine.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"))
	ctx, closeAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(closeAllocator)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	page := &Page{t: t, ctx: ctx}
	page.RunSteps(chromedp.EmulateViewport(viewport.Width, viewport.Height, chromedp.EmulateTouch), chromedp.Navigate(url))
	return page
}

// RunSteps runs steps such as chromedp.Click, and ends the test on an error.
func (p *Page) RunSteps(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, steps...))
}

// RunAction returns the result of action, and ends the test on an error.
func RunAction[T any](p *Page, action chromedp.Action[T]) T {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, action)
	require.NoError(p.t, err)
	return result
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[T any](p *Page, expression string) T {
	p.t.Helper()
	return RunAction(p, chromedp.Evaluate[T](expression))
}

// RequireNoOverflow requires that neither the page nor an element in it scrolls horizontally.
func (p *Page) RequireNoOverflow() {
	p.t.Helper()
	overflowing := Evaluate[string](p, `[...document.querySelectorAll("html, body *")]
		.filter(e => e.scrollWidth > e.clientWidth + 1 && (e === document.documentElement || /auto|scroll/.test(getComputedStyle(e).overflowX)))
		.map(e => e.cloneNode().outerHTML).join(" ")`)
	require.Zero(p.t, overflowing, "the list of elements that overflow horizontally")
}

// SaveScreenshot writes the whole page as a PNG file, named after the test, into the directory
// that the environment variable GONOGO_SCREENSHOTS names. Without that variable it does nothing.
func (p *Page) SaveScreenshot() {
	p.t.Helper()
	if directory := os.Getenv("GONOGO_SCREENSHOTS"); directory != "" {
		const pngQuality = 100
		path := filepath.Join(directory, strings.ReplaceAll(p.t.Name(), "/", "-")+".png")
		require.NoError(p.t, os.WriteFile(path, RunAction(p, chromedp.FullScreenshot(pngQuality)), 0o644))
	}
}
