package io.faro.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.PushRequest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageFieldsTest {
  /** The first use of a map field stalls an I/O thread. See journal/restart-latency.md. */
  @Test
  void messagesOfServersAndClientsHaveNoMapField() {
    assertThat(
            Stream.of(PushRequest.getDescriptor(), HeartbeatRequest.getDescriptor())
                .flatMap(message -> message.getFile().getMessageTypes().stream())
                .flatMap(message -> message.getFields().stream())
                .filter(FieldDescriptor::isMapField)
                .map(FieldDescriptor::getFullName))
        .isEmpty();
  }
}
