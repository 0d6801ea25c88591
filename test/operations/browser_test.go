package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/go-rod/rod"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

const viewportWidth, viewportHeight = 1280, 800

// browserPage is a tab of headless Chromium. Its Must methods fail the test.
type browserPage struct {
	*rod.Page
	t *testing.T
}

// openBrowser returns an empty tab that can reach only the loopback interface.
func openBrowser(t *testing.T) browserPage {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage", "--no-first-run", "--no-proxy-server",
		"--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-port=0", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		// Chromium's sandbox refuses to start as root.
		arguments = append(arguments, "--no-sandbox")
	}
	address := startServer(t, `DevTools listening on (\S+)`, harness.FindProgram(t, "chromium"), arguments...)
	browser := rod.New().ControlURL(address).Context(t.Context()).Timeout(3 * harness.Timeout).WithPanic(func(cause any) { t.Fatal(cause) })
	page := browser.MustConnect().MustPage().MustSetViewport(viewportWidth, viewportHeight, 1, false)
	page.MustEvalOnNewDocument(`window.pageErrors = [];
		for (const type of ["error", "unhandledrejection", "securitypolicyviolation"]) {
			addEventListener(type, (event) => pageErrors.push(String(event.message ?? event.reason ?? event.violatedDirective)));
		}`)
	return browserPage{page, t}
}

// waitForText waits until the visible text of the element at selector matches pattern.
func (p browserPage) waitForText(selector, pattern string) {
	p.t.Helper()
	waitForAssertions(p.t, func(t *assert.CollectT) {
		result, err := p.Eval(`(selector) => {
			const element = document.querySelector(selector);
			return element?.checkVisibility() ? element.innerText : "";
		}`, selector)
		require.NoError(t, err)
		require.Regexp(t, pattern, result.Value.Str())
	})
}

func (p browserPage) waitForCount(selector string, expected int) {
	p.t.Helper()
	waitForAssertions(p.t, func(t *assert.CollectT) {
		result, err := p.Eval(`(selector) => document.querySelectorAll(selector).length`, selector)
		require.NoError(t, err)
		require.Equal(t, expected, result.Value.Int(), selector)
	})
}

func (p browserPage) searchChain(text string) {
	p.MustElement("#search input").MustSelectAllText().MustInput(text)
	p.MustElement("#search button").MustClick()
}

// checkRendering requires that the page has had no script error or policy violation
// and fits its window. It saves a screenshot, which "go test -artifacts" keeps.
func (p browserPage) checkRendering(screenshotName string) {
	p.t.Helper()
	p.MustScreenshotFullPage(filepath.Join(p.t.ArtifactDir(), screenshotName+".png"))
	require.Empty(p.t, p.MustEval(`() => pageErrors.join("\n")`).Str())
	require.Zero(p.t, p.MustEval(`() => document.documentElement.scrollWidth - document.documentElement.clientWidth`).Int(), "horizontal overflow")
}
