package io.faro.jobs;

import io.faro.testing.spark.DriverProtocol.Request;
import io.faro.testing.spark.DriverProtocol.Response;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process behind {@link io.faro.testing.spark.SparkDriver}. It reads Spark's properties and
 * then requests from the standard input, and runs the requests concurrently until the input ends.
 * The responses go to the Unix socket that its argument names.
 */
public final class DriverMain {
  private static final Logger LOG = LoggerFactory.getLogger(DriverMain.class);

  private final ObjectOutputStream responses;
  private final CompletableFuture<SparkSession> session;

  private DriverMain(ObjectOutputStream responses, CompletableFuture<SparkSession> session) {
    this.responses = responses;
    this.session = session;
  }

  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    ObjectOutputStream responses =
        new ObjectOutputStream(
            new BufferedOutputStream(
                Channels.newOutputStream(
                    SocketChannel.open(UnixDomainSocketAddress.of(arguments[0])))));
    ObjectInputStream requests = new ObjectInputStream(System.in);
    SparkConf conf = new SparkConf();
    Properties properties = (Properties) requests.readObject();
    properties.stringPropertyNames().forEach(key -> conf.set(key, properties.getProperty(key)));

    // One thread per running job. If Spark fails to start, each request reports why.
    ExecutorService executor = Executors.newCachedThreadPool();
    DriverMain driver =
        new DriverMain(
            responses,
            CompletableFuture.supplyAsync(
                () -> SparkSession.builder().config(conf).getOrCreate(), executor));
    int exitCode = 1;
    try {
      while (true) {
        Request request = (Request) requests.readObject();
        executor.execute(() -> driver.sendResponse(driver.runJob(request)));
      }
    } catch (EOFException e) {
      exitCode = 0;
    } catch (IOException | ClassNotFoundException e) {
      LOG.error("Cannot read a request", e);
    }
    // Spark's shutdown hook stops the application.
    System.exit(exitCode);
  }

  private Response runJob(Request request) {
    try {
      DriverJob job =
          Class.forName(request.jobClassName())
              .asSubclass(DriverJob.class)
              .getDeclaredConstructor()
              .newInstance();
      return new Response(request.id(), job.run(session.get(), request.argument()), null);
    } catch (Throwable e) {
      StringWriter stackTrace = new StringWriter();
      e.printStackTrace(new PrintWriter(stackTrace));
      return new Response(request.id(), null, stackTrace.toString());
    }
  }

  private synchronized void sendResponse(Response response) {
    try {
      responses.writeObject(response);
      responses.reset();
      responses.flush();
    } catch (IOException e) {
      LOG.error("Cannot send the response to request {}", response.id(), e);
      System.exit(1);
    }
  }
}
