package io.faro.transport.rpc;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.ErrorCode;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The methods that a listener serves. Handlers run on an I/O thread after the role check, and must
 * not block. What a handler throws becomes the call's error.
 */
public final class RpcService {
  /** Decides, before a payload is read, whether to take it. */
  public interface PayloadHandler<Q extends MessageLite, R extends MessageLite> {
    /** Returns the payload's receiver, or throws to have the payload discarded unbuffered. */
    PayloadReceiver admit(Call<Q, R> call, int payloadLength);
  }

  private final Map<Integer, Binding<?, ?>> bindingsById = new ConcurrentHashMap<>();

  /** Serves a method whose requests have no payload. */
  public <Q extends MessageLite, R extends MessageLite> RpcService handle(
      Method<Q, R> method, Consumer<Call<Q, R>> handler) {
    return addBinding(
        new Binding<>(
            method,
            (call, payloadLength) -> {
              if (payloadLength != 0) {
                throw new IllegalArgumentException(method.name() + " takes no payload");
              }
              handler.accept(call);
              return null;
            }));
  }

  /** Serves a method whose requests have a payload. */
  public <Q extends MessageLite, R extends MessageLite> RpcService handleWithPayload(
      Method<Q, R> method, PayloadHandler<Q, R> handler) {
    return addBinding(new Binding<>(method, handler::admit));
  }

  /** Returns the number of authorized requests received, by method name. */
  public Map<String, Long> getRequestCounts() {
    Map<String, Long> counts = new TreeMap<>();
    bindingsById.values().forEach(b -> counts.put(b.method.name(), b.requestCount.sum()));
    return counts;
  }

  /** Dispatches a request. It throws only if no {@link Call} was created for the request. */
  @Nullable PayloadReceiver dispatch(Session session, Frame frame) {
    Binding<?, ?> binding = bindingsById.get(frame.methodId());
    if (binding == null) {
      throw new RpcException(
          ErrorCode.ERROR_CODE_UNKNOWN_METHOD,
          "method " + frame.methodId() + " is not served here; check the address and version");
    }
    return binding.dispatch(session, frame);
  }

  private RpcService addBinding(Binding<?, ?> binding) {
    if (bindingsById.putIfAbsent(binding.method.id(), binding) != null) {
      throw new IllegalArgumentException("method id " + binding.method.id() + " is bound twice");
    }
    return this;
  }

  private interface Invoker<Q extends MessageLite, R extends MessageLite> {
    @Nullable PayloadReceiver invoke(Call<Q, R> call, int payloadLength);
  }

  private static final class Binding<Q extends MessageLite, R extends MessageLite> {
    final Method<Q, R> method;
    final Invoker<Q, R> invoker;
    final LongAdder requestCount = new LongAdder();

    Binding(Method<Q, R> method, Invoker<Q, R> invoker) {
      this.method = method;
      this.invoker = invoker;
    }

    @Nullable PayloadReceiver dispatch(Session session, Frame frame) {
      if (!method.roles().contains(session.getPrincipal().role())) {
        throw new RpcException(
            ErrorCode.ERROR_CODE_PERMISSION_DENIED,
            "a " + session.getPrincipal().role() + " credential may not call " + method.name());
      }
      requestCount.increment();
      Call<Q, R> call = new Call<>(session, frame, parseRequest(session, frame));
      session.connection.addCall(frame.requestId(), call);
      try {
        return invoker.invoke(call, frame.payloadLength());
      } catch (RuntimeException e) {
        call.fail(e);
        return null;
      }
    }

    /** Unknown fields take many times their encoded size, and only nodes pass any on. */
    @SuppressWarnings("unchecked") // Every request is a Message.
    private Q parseRequest(Session session, Frame frame) {
      Parser<Q> parser = method.requestParser().get();
      try {
        return session.getPrincipal().role() == Role.CLUSTER
            ? parser.parseFrom(frame.header())
            : (Q)
                DiscardUnknownFieldsParser.wrap((Parser<Message>) parser).parseFrom(frame.header());
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException(
            "malformed " + method.name() + " request: " + e.getMessage(), e);
      }
    }
  }
}
