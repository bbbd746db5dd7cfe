package io.weir.network.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names for the network thread. That thread also sends the heartbeats, so it must not
 * wait for a name server's timeout.
 */
final class HostResolver {
  private static final long LOOKUP_TIMEOUT_MILLIS = 10;

  /** A blocking lookup. */
  interface NameService {
    InetAddress lookUpHost(String host) throws UnknownHostException;
  }

  private final NameService nameService;
  private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();
  private final Map<String, Thread> lookupsByHost = new ConcurrentHashMap<>();

  HostResolver(NameService nameService) {
    this.nameService = nameService;
  }

  /** Returns the current address, or the last known one if the lookup is slow or fails. */
  InetAddress resolveHost(String host) throws UnknownHostException {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException _) {
      refreshAddress(host);
    }
    InetAddress address = addressesByHost.get(host);
    if (address == null) {
      throw new UnknownHostException("cannot resolve host=" + host);
    }
    return address;
  }

  private void refreshAddress(String host) {
    var completion = new CompletableFuture<Boolean>();
    Thread lookup =
        Thread.ofPlatform()
            .daemon()
            .name("host-resolver")
            .unstarted(
                () -> {
                  try {
                    addressesByHost.put(host, nameService.lookUpHost(host));
                  } catch (UnknownHostException _) {
                    // The last known address stays in use.
                  } finally {
                    lookupsByHost.remove(host);
                    completion.complete(true);
                  }
                });
    if (lookupsByHost.putIfAbsent(host, lookup) == null) {
      lookup.start();
      completion.completeOnTimeout(false, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
    }
  }
}
