package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "directory in which the tests and benchmarks save screenshots")

// browser is a page in headless Chromium.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func openBrowser(t testing.TB, url string) *browser {
	t.Helper()
	path := prerequisite.RequireProgram(t, "chromium")
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(path), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun,
		chromedp.WSURLReadTimeout(testcluster.Timeout)}
	for _, name := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync", "disable-dev-shm-usage"} {
		options = append(options, chromedp.Flag(name, true))
	}
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := &browser{t, ctx}
	b.run(chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(url))
	return b
}

func (b *browser) run(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluateExpression[T any](b *browser, format string, arguments ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, arguments...)))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// waitForText waits until the first element that matches selector contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector(%q)?.textContent.includes(%q)`, selector, expected)
}

func (b *browser) countElements(selector string) int {
	b.t.Helper()
	return evaluateExpression[int](b, `document.querySelectorAll(%q).length`, selector)
}

// waitUntil waits until the expression is true.
func (b *browser) waitUntil(format string, arguments ...any) {
	b.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(10 * time.Millisecond) {
		// The evaluation fails while the page reloads.
		isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if isTrue {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is false (error %v). The page has the text:\n%.5000s", expression, err, b.getText("body"))
		}
	}
}

func (b *browser) getText(selector string) string {
	b.t.Helper()
	return evaluateExpression[string](b, `document.querySelector(%q)?.innerText ?? ""`, selector)
}

// clickLink follows the first link with that text in the element that matches selector.
func (b *browser) clickLink(selector, text string) {
	b.t.Helper()
	link := fmt.Sprintf(`[...document.querySelectorAll(%q)].find(link => link.textContent === %q)`, selector+" a", text)
	b.waitUntil("%s", link)
	evaluateExpression[bool](b, `%s.click(), true`, link)
}

// typeSearch presses the shortcut of the search field, and types text. chromedp.KeyEvent would type the shortcut too.
func (b *browser) typeSearch(text string) {
	b.t.Helper()
	evaluateExpression[bool](b, `document.activeElement.dispatchEvent(new KeyboardEvent("keydown", { key: "/", bubbles: true }))`)
	b.run(chromedp.KeyEvent(text))
}

// showView changes the fragment of the address.
func (b *browser) showView(parameters string) {
	b.t.Helper()
	evaluateExpression[bool](b, `location.hash = %q, true`, parameters)
}

// openTab opens url in a new tab of the same browser.
func (b *browser) openTab(url string) *browser {
	b.t.Helper()
	ctx, cancel := chromedp.NewContext(b.ctx)
	b.t.Cleanup(cancel)
	tab := &browser{b.t, ctx}
	tab.run(chromedp.Navigate(url))
	return tab
}

// saveScreenshot writes name.png if the flag -screenshots is set.
func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
}

// markup adds an element and changes the title if any part of the page parses it.
const markup = `<img src=x onerror="document.title='injected'">`

func (b *browser) requireNoInjection() {
	b.t.Helper()
	if count, title := b.countElements("body img, body script"), evaluateExpression[string](b, "document.title"); count != 0 || title == "injected" {
		b.t.Fatalf("the page has %d injected elements and the title %q", count, title)
	}
}
