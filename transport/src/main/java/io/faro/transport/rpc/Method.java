package io.faro.transport.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.faro.transport.auth.Role;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A remote procedure. The parsers are suppliers so that a process loads only the message classes
 * that it uses.
 *
 * @param id part of the wire format, from 1 to 32,767: never change or reuse one
 * @param roles the roles that may call it
 */
public record Method<Q extends MessageLite, R extends MessageLite>(
    int id,
    String name,
    Supplier<Parser<Q>> requestParser,
    Supplier<Parser<R>> responseParser,
    Set<Role> roles) {
  public static <Q extends MessageLite, R extends MessageLite> Method<Q, R> of(
      int id,
      String name,
      Supplier<Parser<Q>> requestParser,
      Supplier<Parser<R>> responseParser,
      Role... roles) {
    return new Method<>(id, name, requestParser, responseParser, Set.of(roles));
  }
}
