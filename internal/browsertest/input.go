package browsertest

import (
	"fmt"

	"github.com/chromedp/chromedp"

	"github.com/pelham-grid/gonogo/internal/require"
)

// WaitUntil polls a JavaScript expression until it is truthy.
func (p *Page) WaitUntil(expression string) {
	p.t.Helper()
	require.WaitUntil(p.t, expression, func() bool { return Evaluate[bool](p, "Boolean("+expression+")") })
}

// WaitForText waits until the first element that matches a CSS selector contains text.
func (p *Page) WaitForText(selector, text string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

// Click waits for an element to be visible, and clicks it with the mouse.
func (p *Page) Click(selector string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	// In the middle of the window no fixed header or message covers it.
	Evaluate[bool](p, fmt.Sprintf(`!document.querySelector(%q).scrollIntoView({block: "center"})`, selector))
	p.RunSteps(chromedp.Click(chromedp.CSS(selector)))
}

// TypeText sends text to an element as key presses. A carriage return is the Enter key.
func (p *Page) TypeText(selector, text string) {
	p.t.Helper()
	p.RunSteps(chromedp.SendKeys(chromedp.CSS(selector), text))
}
