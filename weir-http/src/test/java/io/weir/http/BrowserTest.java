package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.coordinator.state.RegionRecord;
import io.weir.http.SampleJob.Load;
import io.weir.http.status.ClusterMonitor;
import io.weir.network.ClusterSecret;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.AttemptReport.CheckpointReport;
import io.weir.protocol.job.AttemptReport.PartitionReport;
import io.weir.protocol.job.AttemptReport.SinkReport;
import io.weir.protocol.job.JobError;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.ObjectStores;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
  private static final Path DEMO_DASHBOARD =
      Path.of("../benchmarks/gridcheck/src/main/resources/gridcheck/dashboard/index.html")
          .toAbsolutePath();
  private static final String LIST_WRAPPED_CELLS =
      """
                  return [...document.querySelectorAll("td")].filter((cell) => {
                    const range = document.createRange();
                    range.selectNodeContents(cell.lastChild);
                    return range.getClientRects().length > 1;
                  }).map((cell) => cell.textContent).join()
                      + (document.documentElement.scrollWidth > innerWidth ? "overflow" : "")
                  """;

  private static ChromeDriver browser;

  private final ClusterSecret secret = new ClusterSecret(ClusterSecret.generateText());
  private final String token = secret.createProof(ApiServer.TOKEN_PURPOSE);
  private final SampleJob job = new SampleJob(1000);
  private final FakeControl control = new FakeControl(job);
  private final List<String> peerUrls = new CopyOnWriteArrayList<>();
  private volatile LongSupplier clock = System::currentTimeMillis;
  private final ClusterMonitor monitor = new ClusterMonitor(() -> clock.getAsLong());
  @TempDir Path directory;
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
  void startServer() throws IOException {
    server = createServer();
    url =
        "http://127.0.0.1:"
            + server.startServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void stopServer() {
    browser.get("about:blank");
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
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
    waitForText(".edge.backpressured", "100.0k/s · fullest 100%shm");
    waitForText(".edge.backpressured title", "from task 5 to task 777");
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
    waitForText("#page", "c1leader–c2unavailable");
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
    int port = URI.create(url).getPort();
    browser.executeScript("AbortSignal.timeout = () => new AbortController().signal");
    // The page must not see the connections that are refused before the silent socket is bound.
    browser.executeScript(
        """
        const fetchNow = fetch;
        const bound = new Promise((resolve) => (window.releaseRequests = resolve));
        window.fetch = (...request) => bound.then(() => fetchNow(...request));
        """);
    server.close();
    try (var _ = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
      browser.executeScript("releaseRequests()");
      waitForText("#notice", "Open another coordinator");
      waitForText("#notice", "weir cluster status");
      waitForText("#page.stale", "sample");
    }
    server = createServer();
    server.startServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), null);
    waitForText("#page:not(.stale)", "sample");
  }

  @Test
  void showsOneSteadyMessageWhileTwoCoordinatorsArePaused() throws Exception {
    openJob();
    browser.executeScript(
        """
        window.notices = [];
        const notice = document.getElementById("notice");
        new MutationObserver(() => notice.textContent && notices.push(notice.textContent))
            .observe(notice, { childList: true });
        """);
    try (var first = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var second = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      peerUrls.add("http://127.0.0.1:" + first.getLocalPort());
      peerUrls.add("http://127.0.0.1:" + second.getLocalPort());
      // As a leader does while it asks the others for their terms.
      control.leadershipListener = () -> LockSupport.parkNanos(500_000_000);
      control.leader = false;
      Polling.waitUntil(
          Duration.ofSeconds(60),
          "the page reports no failures",
          () -> (Long) browser.executeScript("return notices.length") >= 4);
    }
    assertThat((List<?>) browser.executeScript("return [...new Set(notices)]"))
        .singleElement()
        .asString()
        .contains("A majority of the coordinators must be running");
  }

  @Test
  void showsAnOutageThatEndedMinutesAgo() throws IOException {
    recordOutage();
    openJob();
    waitForText("#staleness h2", "Output age peaked at 55.0 s");
    assertThat(browser.findElements(By.cssSelector("#staleness rect.saturated")))
        .hasSizeBetween(11, 12);
    waitForText("#figures", "Last commit age250 ms");
  }

  /** The leader is new, or has noticed the stall only now. */
  @Test
  void measuresTheAgeOfAStallFromTheLastVisibleOutput() throws IOException {
    long outputMillis = System.currentTimeMillis() - 31_000;
    job.sinkReportFactory = () -> new SinkReport(System.currentTimeMillis() - outputMillis, 0);
    job.stallCause = "the broker does not answer";
    sampleJobTwice();
    openJob();
    assertAge("#figures .saturated dd", outputMillis);
    assertAge("#staleness h2", outputMillis);
    waitForText("#figures", "Last commit age250 ms");
    browser.findElement(By.linkText("Jobs")).click();
    waitForText("#page thead", "Finding");
    assertAge("#page tbody td:nth-child(5)", outputMillis);
  }

  @Test
  void showsTheAgeAsUnknownIfNoNodeKnowsTheLastOutput() throws IOException {
    job.sinkReportFactory = () -> new SinkReport(null, 0);
    job.stallCause = "the broker refuses connections";
    job.earlierCheckpoints.add(
        new CheckpointReport(0, System.currentTimeMillis() - 1000, 0, 0, 1_000_000, 0, 0));
    sampleJobTwice();
    openJob();
    waitForText("#figures", "Output age–Output delay–");
    assertThat(browser.executeScript("return document.querySelector('#staleness h2').textContent"))
        .isEqualTo("Output age is unknown");
    assertThat(browser.findElements(By.cssSelector("#staleness rect.normal"))).isEmpty();
  }

  @Test
  void showsTheAgeOfABacklogAndNamesItsBottleneckInTheList() throws IOException {
    long readMillis = System.currentTimeMillis() - 30_000;
    job.partitions.put(5, new PartitionReport(5, 1, readMillis, 0, 0, Long.MAX_VALUE, 1_500_000L));
    job.partitions.put(6, new PartitionReport(6, 0, Long.MIN_VALUE, 9000, 0, Long.MAX_VALUE, 0L));
    job.loads.put(List.of(1, 5), new Load(0.1, 0.9, 777));
    job.loads.put(List.of(2, 777), new Load(1, 0, -1));
    sampleJobTwice();
    openJob();
    assertAge("#figures .saturated dd", readMillis);
    assertThat(browser.findElements(By.cssSelector("#staleness rect.saturated"))).isNotEmpty();
    browser.findElement(By.linkText("Jobs")).click();
    waitForText("#page tbody", "task 777 of score on worker-777 causes backpressure");
    waitForText("#page tbody", "partition 6 of input");
    waitForText("#page .badge", "behind");
  }

  @Test
  void showsTheOutputAgeOfAStoppedJob() throws IOException {
    long outputMillis = System.currentTimeMillis() - 35_000;
    job.sinkReportFactory = () -> new SinkReport(System.currentTimeMillis() - outputMillis, 0);
    sampleJobTwice();
    job.state = RegionRecord.State.STOPPED;
    sampleJobTwice();
    openJob();
    assertAge("#figures .saturated dd", outputMillis);
    assertThat(browser.findElements(By.cssSelector("#staleness rect.saturated"))).isNotEmpty();
  }

  @Test
  void showsNodesThatAreDownOnAJobsPage() throws IOException {
    loseZone();
    openJob();
    waitForText("#findings", "Coordinators1 of 2 down: c2");
  }

  @Test
  void scrollsToThePanelOfAClickedVertex() throws IOException {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 1440, "height", 400, "deviceScaleFactor", 1, "mobile", false));
    openJob();
    browser.executeScript(
        "document.querySelector('.vertex').dispatchEvent(new MouseEvent('click', { bubbles: true }))");
    waitForText(".tabs [aria-current=true]", "Tasks");
    assertThat(
            browser.executeScript(
                "return document.getElementById('panel').getBoundingClientRect().top < innerHeight"))
        .isEqualTo(true);
  }

  @Test
  void marksTheDemosRankingOnceTheNextOneIsOverdue() throws IOException {
    browser.get(DEMO_DASHBOARD.toUri().toString());
    browser.executeScript(
        """
        window.nextCloseMillis = Date.now() + 600000;
        window.fetch = async () => Response.json({
          nowMillis: Date.now(), alertCount: 0, alerts: [], windowStart: 0, nextCloseMillis,
          feeders: [{ feeder: "F1", meterCount: 1, scoreSum: 1, worstMeter: "M1", worstScore: 1 }],
        });
        """);
    waitForText("#feeders", "M1");
    assertThat(browser.findElements(By.cssSelector(".stale:not([hidden])"))).isEmpty();

    long closeMillis = System.currentTimeMillis() - 20_000;
    browser.executeScript("window.nextCloseMillis = arguments[0]", closeMillis);

    waitForText("#ranking-notice:not([hidden])", "This ranking is out of date");
    assertAge("#ranking-notice", closeMillis);
  }

  @Test
  void showsAnOutageDuringWhichNoCoordinatorLed() throws IOException {
    long startMillis = System.currentTimeMillis() - 60_000;
    job.earlierCheckpoints.add(new CheckpointReport(0, startMillis, 0, 0, 40_000_000, 0, 0));
    sampleJobTwice();
    openJob();
    waitForText("#staleness h2", "Output age peaked at 40.0 s");
    waitForText("#staleness rect.silent", "not observed");
  }

  @Test
  void showsNodesAndZonesThatAreDownOnTheFirstPage() throws IOException {
    browser.get(url + "/#token=" + token);
    waitForText("#page", "sample");
    assertThat(browser.findElements(By.cssSelector("#findings a"))).isEmpty();

    loseZone();

    waitForText("#findings", "Zones1 of 2 down: south");
    waitForText("#findings", "Coordinators1 of 2 down: c2");
    waitForText("#findings", "Workers10 of 1010 down: lost-0, lost-1");
    waitForText("#findings", "lost-7 and 2 more");
    browser.findElement(By.cssSelector("#findings a")).click();
    waitForText("#page", "lost-9unavailable");
  }

  @Test
  void showsEachPartitionsLag() throws IOException {
    job.partitions.put(900, new PartitionReport(900, 1, 200_000, 0, 0, Long.MAX_VALUE, 45_000L));
    job.partitions.put(901, new PartitionReport(901, 2, 99_000, 0, 0, Long.MAX_VALUE, 0L));
    openJob();
    browser.get(url + "/#/jobs/sample/tasks/0");
    waitForText("#panel table:last-child tbody tr", "90045.0k");
    waitForText("#panel table:last-child tbody", "90102");
  }

  @Test
  void leadsFromAStallToItsCause() throws IOException {
    job.taskStallCauses.put(List.of(2, 777), "a refusal of " + SampleJob.PASSWORD);
    job.errors.add(
        new RegionRecord.Failure(1, 0, new JobError("an earlier error", "", "", "", true)));
    job.attempt = 2;
    openJob();
    followStall("task 777 of operator score retries", "#panel", "777 on worker-777: a refusal of");
    assertThat(browser.getPageSource()).doesNotContain(SampleJob.PASSWORD);

    job.taskStallCauses.clear();
    followStall("attempt 1 failed: an earlier error", ".tabs [aria-current=true]", "Exceptions");
    followStall("ordered output waits in operator parse for a record", "#panel h2", "parse");
    followStall("no checkpoint has committed", ".tabs [aria-current=true]", "Checkpoints");

    job.silent = true;
    waitForText(".vertex", "no report");
    followStall("no worker is available", "#page h1", "Coordinators");
  }

  @Test
  void keepsChartsReadableOnAPhone() throws IOException {
    recordOutage();
    loseZone();
    emulatePhone();
    openJob();
    waitForText("#panel .chart", "attempt 1");
    assertThat(
            browser.executeScript(
                """
                  const texts = [...document.querySelectorAll("svg text")];
                  const isClipped = (text) => {
                    const [box, chart] = [text, text.closest(".card")].map((each) => each.getBoundingClientRect());
                    return text.closest(".chart") && (box.left < chart.left || box.right > chart.right);
                  };
                  const bars = [...document.querySelectorAll(".chart rect")];
                  return texts.filter((text) => text.getScreenCTM().a < 1 || isClipped(text))
                      .map((text) => text.textContent).join()
                      + (bars.some((bar) => bar.getBoundingClientRect().width < 1.9) ? "thin bars" : "")
                      + (document.documentElement.scrollWidth > innerWidth ? "overflow" : "")
                  """))
        .isEqualTo("");
  }

  @Test
  void fitsTheDemosDashboardOnAPhone() throws IOException {
    emulatePhone();
    browser.get(DEMO_DASHBOARD.toUri().toString());
    browser.executeScript(
        """
        window.fetch = async () => Response.json({
          nowMillis: 30000, alertCount: 1, newestReadingMillis: 0, windowStart: 0,
          alerts: [{ ts: 0, feeder: "F00284", meter: "M00019642", kind: "voltage", voltage_mv: 203600 }],
          feeders: [{ feeder: "F01361", meterCount: 1000, scoreSum: 2e7, worstMeter: "M00003744", worstScore: 46164 }],
        });
        """);
    waitForText("#feeders", "M00003744");
    assertThat(browser.executeScript(LIST_WRAPPED_CELLS)).isEqualTo("");
    assertThat(
            browser.executeScript(
                "return [...document.querySelectorAll('section')].some((each) => each.scrollWidth > each.clientWidth)"))
        .isEqualTo(false);
  }

  @Test
  void keepsEachFigureOnOneLineInANarrowWindow() throws IOException {
    Dimension size = browser.manage().window().getSize();
    browser.manage().window().setSize(new Dimension(640, 900));
    try {
      openJob();
      browser.get(url + "/#/jobs/sample/tasks/0");
      waitForText("#panel", "Since last record");
      assertThat(browser.executeScript(LIST_WRAPPED_CELLS)).isEqualTo("");
    } finally {
      browser.manage().window().setSize(size);
    }
  }

  private ApiServer createServer() throws IOException {
    return new ApiServer(
        control,
        ObjectStores.openStore(directory.toString()),
        secret,
        new ApiClient(peerUrls, secret),
        System::nanoTime,
        monitor);
  }

  /** Adds 5 minutes of history, in which a sink was down for 55 s while checkpoints continued. */
  private void recordOutage() {
    synchronized (monitor) {
      long endMillis = System.currentTimeMillis();
      for (int second = -300; second <= 0; second++) {
        long sampleMillis = endMillis + 1000L * second;
        clock = () -> sampleMillis;
        job.stallCause = second >= -200 && second <= -145 ? "a sink retries" : null;
        var report = new SinkReport(job.stallCause == null ? 0 : 1000L * (second + 200), 0);
        job.sinkReportFactory = () -> report;
        monitor.addViews(control.listJobs());
      }
      clock = System::currentTimeMillis;
    }
  }

  /** The age of a backlog needs two reports. */
  private void sampleJobTwice() {
    monitor.addViews(control.listJobs());
    monitor.addViews(control.listJobs());
  }

  private static void emulatePhone() {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 400, "height", 800, "deviceScaleFactor", 1, "mobile", false));
  }

  private void loseZone() {
    control.knownWorkers =
        IntStream.range(0, 10)
            .mapToObj(index -> new NodeAddress("lost-" + index, 1, "host", "south", Map.of()))
            .toList();
    control.replicas =
        List.of(
            new ReplicaStatus("c1", "north", Release.CURRENT, true, true, true),
            new ReplicaStatus("c2", "south", Release.CURRENT, false, false, false));
  }

  private void followStall(String cause, String selector, String expected) throws IOException {
    job.stallCause = cause;
    waitForText("#findings .stalled", cause);
    browser.findElement(By.cssSelector("#findings .stalled")).click();
    waitForText(selector, expected);
  }

  private void openJob() throws IOException {
    browser.get(url + "/#token=" + token);
    waitForText("#page", "sample");
    assertThat(browser.getCurrentUrl()).doesNotContain(token);
    browser.findElement(By.linkText("sample")).click();
    waitForText("#graph", "score");
  }

  /** The page must reach the present age of {@code startMillis}, and never exceed the true one. */
  private void assertAge(String selector, long startMillis) throws IOException {
    long minAgeMillis = System.currentTimeMillis() - startMillis;
    Polling.waitUntil(
        Duration.ofSeconds(60),
        selector + " shows less than minAgeMillis=" + minAgeMillis,
        () -> {
          monitor.addViews(control.listJobs());
          return readAgeMillis(selector) >= minAgeMillis;
        });
    // The page rounds to 100 ms.
    assertThat(readAgeMillis(selector))
        .isLessThanOrEqualTo(System.currentTimeMillis() - startMillis + 100);
  }

  private static long readAgeMillis(String selector) {
    Object text =
        browser.executeScript("return document.querySelector(arguments[0])?.textContent", selector);
    Matcher age = Pattern.compile("([0-9.]+) s").matcher(String.valueOf(text));
    return age.find() ? Math.round(Double.parseDouble(age.group(1)) * 1000) : -1;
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
        .map(entry -> new File(entry, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
