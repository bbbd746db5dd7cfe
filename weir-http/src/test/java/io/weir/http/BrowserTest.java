package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.coordinator.state.RegionRecord;
import io.weir.http.SampleJob.Load;
import io.weir.network.ClusterSecret;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.JobError;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.ObjectStores;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the UI of a job with 3,000 tasks in headless Chromium. */
@Tag("process")
class BrowserTest {
  private static ChromeDriver browser;

  private final ClusterSecret secret = new ClusterSecret(ClusterSecret.generateText());
  private final String token = secret.createProof(ApiServer.TOKEN_PURPOSE);
  private final SampleJob job = new SampleJob(1000);
  private final FakeControl control = new FakeControl(job);
  private ApiServer server;
  private String url;

  @BeforeAll
  static void startBrowser() {
    Optional<File> chromium = findExecutable("chromium");
    Optional<File> driver = findExecutable("chromedriver");
    assumeTrue(
        (chromium.isPresent() && driver.isPresent()) || "true".equals(System.getenv("CI")),
        "chromium and chromedriver are not both on PATH");
    var options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1440,900");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow()).build(),
            options);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server =
        new ApiServer(
            control,
            ObjectStores.openStore(directory.toString()),
            secret,
            new ApiClient(List.of(), secret));
    url =
        "http://127.0.0.1:"
            + server.startServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void stopServer() {
    browser.get("about:blank");
    server.close();
  }

  @Test
  void logsInAndOut() throws IOException {
    browser.get(url);
    waitForText("#login:not([hidden])", "Log in");
    browser.findElement(By.id("token")).sendKeys("wrong", Keys.ENTER);
    waitForText("#notice", "not the cluster's token");
    browser.findElement(By.id("token")).sendKeys(token, Keys.ENTER);
    waitForText("#page", "sample");
    browser.findElement(By.linkText("Workers")).click();
    waitForText("#page", "worker-999");
    browser.findElement(By.id("logout")).click();
    waitForText("#login:not([hidden])", "Log in");
    assertThat(browser.findElement(By.id("page")).getText()).isEmpty();
  }

  @Test
  void leadsFromGraphToSlowTask() throws IOException {
    job.loads.put(List.of(1, 5), new Load(0.1, 0.9, 777));
    job.loads.put(List.of(2, 777), new Load(1, 0, -1));
    openJob();
    waitForText(".edge.backpressured", "100.0k/s · credit 25%shm");
    waitForText(".vertex.saturated", "score");
    waitForText("#panel", "6 ms");
    browser.findElement(By.cssSelector("#findings a")).click();
    waitForText("#panel tbody tr", "worker-777");
    assertThat(browser.executeScript("return document.querySelectorAll('.cells i').length"))
        .isEqualTo(1000L);
    control.leader = false;
    waitForText("#notice", "no coordinator leads");
    job.attempt = 2;
    control.leader = true;
    waitForText(".title", "attempt 2");
  }

  @Test
  void showsUserTextAsTextWithoutSecrets() throws IOException {
    String markup = "<em id=\"injected\">text</em>";
    job.parameters.put(markup, markup);
    job.errors.add(
        new RegionRecord.Failure(
            1, 0, new JobError(markup, markup + SampleJob.PASSWORD, markup, "offset=7", true)));
    openJob();
    for (String tab : List.of("Exceptions", "Parameters")) {
      browser.findElement(By.partialLinkText(tab)).click();
      waitForText(".tabs [aria-current=true]", tab);
      waitForText("#panel", markup);
      assertThat(browser.findElements(By.id("injected"))).isEmpty();
      assertThat(browser.getPageSource()).doesNotContain(SampleJob.PASSWORD);
    }
  }

  @Test
  void showsAStallWithItsCause() throws IOException {
    job.stallCause = "task 0 of operator alerts retries after a refused connection";
    openJob();
    waitForText(".title .badge", "stalled");
    waitForText("#findings", job.stallCause);
    browser.findElement(By.linkText("Jobs")).click();
    waitForText("#page tbody", job.stallCause);
    waitForText("#page .badge", "stalled");
    assertThat(browser.findElements(By.className("running"))).isEmpty();
  }

  @Test
  void showsThePresentCauseBeforeTheLastFailure() throws IOException {
    job.running = false;
    job.stallCause = "no worker is available";
    job.errors.add(
        new RegionRecord.Failure(1, 0, new JobError("worker-1 is lost", "", "", "", false)));
    openJob();
    waitForText(".title", "restarting stalled");
    waitForText("#findings > :first-child", job.stallCause);
  }

  @Test
  void showsNoOvercomeFailureDuringALaterStart() throws IOException {
    job.running = false;
    job.attempt = 3;
    job.errors.add(
        new RegionRecord.Failure(1, 0, new JobError("worker-1 is lost", "", "", "", false)));
    openJob();
    waitForText(".title .badge", "starting");
    assertThat(browser.findElement(By.id("findings")).getText()).doesNotContain("is lost");
  }

  @Test
  void showsNodesThatAreDown() throws IOException {
    control.idleWorkers = List.of(new NodeAddress("spare", 1, "host", Map.of()));
    control.knownWorkers = control.idleWorkers;
    browser.get(url + "/#token=" + token);
    waitForText("#page", "sample");
    browser.findElement(By.linkText("Workers")).click();
    waitForText("#page", "spareavailable");

    control.idleWorkers = List.of();
    control.replicas =
        List.of(
            new ReplicaStatus("c1", "", Release.CURRENT, true, true, true),
            new ReplicaStatus("c2", "", Release.UNKNOWN, false, false, false));

    waitForText("#page", "spareunavailable");
    waitForText("#page", "c1leaderc2unavailable");
  }

  @Test
  void showsOldFiguresAsUnknown() throws IOException {
    openJob();
    browser.get(url + "/#/jobs/sample/tasks/0");
    waitForText("#figures", "Input100.0k/sLast commit age250 msSource lag12.0k");
    waitForText("#panel table:last-child", "0 ms");

    job.silent = true;

    waitForText("#figures", "Input–Last commit age–Source lag–");
    waitForText("#panel table:last-child tbody tr", "–––");
    waitForText(".vertex", "no report");
  }

  @Test
  void showsNoSourceLagOfAStoppedJob() throws IOException {
    job.state = RegionRecord.State.STOPPED;
    openJob();
    waitForText("#figures", "Source lag–");
  }

  @Test
  void showsNoFiguresOfAnUnknownJob() throws IOException {
    openJob();
    browser.get(url + "/#/jobs/nosuchjob");
    waitForText("#notice", "there is no job nosuchjob");
    assertThat(browser.findElement(By.id("page")).getText()).isEmpty();
  }

  @Test
  void removesThePreviousPageAtANavigationDuringAnOutage() throws IOException {
    openJob();
    control.leader = false;
    waitForText("#notice", "no coordinator leads");

    // This listener runs after that of the UI, and before any response or timer.
    assertThat(
            browser.executeAsyncScript(
                """
                addEventListener("hashchange",
                    () => arguments[0](document.getElementById("page").childElementCount));
                location.hash = "#/workers";
                """))
        .isEqualTo(0L);
    control.leader = true;
    waitForText("#page:not(.stale)", "worker-999");
  }

  @Test
  void namesTheDirectoryInTheLoginCommand() throws IOException {
    browser.get(url);
    waitForText("#login code", "weir ui --token --directory D");
  }

  @Test
  void marksThePageBeforeTheRequestToASilentCoordinatorFails() throws IOException {
    openJob();
    var resumption = new CompletableFuture<Void>();
    browser.executeScript("AbortSignal.timeout = () => new AbortController().signal");
    control.queryListener = resumption::join;
    try {
      waitForText("#notice", "Open another coordinator");
      waitForText("#page.stale", "sample");
    } finally {
      resumption.complete(null);
    }
    waitForText("#page:not(.stale)", "sample");
  }

  @Test
  void keepsEachFigureOnOneLineInANarrowWindow() throws IOException {
    Dimension size = browser.manage().window().getSize();
    browser.manage().window().setSize(new Dimension(640, 900));
    try {
      openJob();
      browser.get(url + "/#/jobs/sample/tasks/0");
      waitForText("#panel", "Since last record");
      assertThat(
              browser.executeScript(
                  """
                  return [...document.querySelectorAll("td")].filter((cell) => {
                    const range = document.createRange();
                    range.selectNodeContents(cell.lastChild);
                    return range.getClientRects().length > 1;
                  }).map((cell) => cell.textContent).join()
                      + (document.documentElement.scrollWidth > innerWidth ? "overflow" : "")
                  """))
          .isEqualTo("");
    } finally {
      browser.manage().window().setSize(size);
    }
  }

  private void openJob() throws IOException {
    browser.get(url + "/#token=" + token);
    waitForText("#page", "sample");
    assertThat(browser.getCurrentUrl()).doesNotContain(token);
    browser.findElement(By.linkText("sample")).click();
    waitForText("#graph", "score");
  }

  private static void waitForText(String selector, String expected) throws IOException {
    Polling.waitUntil(
        Duration.ofSeconds(60),
        selector + " does not contain " + expected,
        () ->
            String.valueOf(
                    browser.executeScript(
                        "return document.querySelector(arguments[0])?.textContent", selector))
                .contains(expected));
  }

  private static Optional<File> findExecutable(String name) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
