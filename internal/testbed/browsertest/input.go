package browsertest

import (
	"fmt"

	"github.com/chromedp/chromedp"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// WaitUntil polls a JavaScript expression until it is truthy. An evaluation fails while the page reloads.
func (p *Page) WaitUntil(expression string) {
	p.t.Helper()
	testutil.WaitUntil(p.t, expression, func() bool {
		isMet, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		return err == nil && isMet
	})
}

// WaitForText waits until the first element that matches a CSS selector contains text.
func (p *Page) WaitForText(selector, text string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

// prepareClick scrolls an element to the middle of the window, where no fixed header or message covers
// it, and discards the next click unless it is on that element.
const prepareClick = `(selector => {
	document.querySelector(selector).scrollIntoView({block: "center"});
	window.removeEventListener("click", window.checkClick, true);
	window.hasClickMissed = false;
	window.checkClick = event => {
		window.hasClickMissed = !event.target.closest(selector);
		if (window.hasClickMissed) { event.stopPropagation(); event.preventDefault(); }
	};
	window.addEventListener("click", window.checkClick, {capture: true, once: true});
	return true;
})(%q)`

// Click waits for an element to be visible, and clicks it with the mouse. It repeats a click that
// missed because a refresh moved the element after its position was read.
func (p *Page) Click(selector string) {
	p.t.Helper()
	testutil.WaitUntil(p.t, "a click hits "+selector, func() bool {
		p.WaitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
		Evaluate[bool](p, fmt.Sprintf(prepareClick, selector))
		p.RunSteps(chromedp.Click(chromedp.CSS(selector)))
		return !Evaluate[bool](p, "Boolean(window.hasClickMissed)")
	})
}

// TypeText sends text to an element as key presses. A carriage return is the Enter key.
func (p *Page) TypeText(selector, text string) {
	p.t.Helper()
	p.RunSteps(chromedp.SendKeys(chromedp.CSS(selector), text))
}
