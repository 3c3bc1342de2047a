package io.faro.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ProtocolMessageEnum;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.PushRequest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Loading Protobuf's descriptors stalls an event loop. See journal/restart-latency.md. */
class DescriptorLoadingTest {
  private enum SamplePhase implements ProtocolMessageEnum {
    SAMPLE_PHASE_CATCHING_UP;

    @Override
    public int getNumber() {
      return 0;
    }

    @Override
    public EnumValueDescriptor getValueDescriptor() {
      throw new AssertionError("getValueDescriptor was called");
    }

    @Override
    public EnumDescriptor getDescriptorForType() {
      throw new AssertionError("getDescriptorForType was called");
    }
  }

  @Test
  void formatsAnEnumWithoutItsDescriptor() {
    assertThat(Display.formatEnum(SamplePhase.SAMPLE_PHASE_CATCHING_UP)).isEqualTo("catching_up");
  }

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
