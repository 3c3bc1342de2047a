package io.faro.spark.shuffle;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InvalidClassException;
import java.io.ObjectInputStream;
import java.io.ObjectStreamConstants;
import org.junit.jupiter.api.Test;

class FaroShuffleHandleTest {
  @Test
  void refusesTheClassDescriptorOfReleasesWithAnotherSerializedForm() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeShort(ObjectStreamConstants.STREAM_MAGIC);
    output.writeShort(ObjectStreamConstants.STREAM_VERSION);
    output.writeByte(ObjectStreamConstants.TC_CLASSDESC);
    output.writeUTF(FaroShuffleHandle.class.getName());
    output.writeLong(1); // serialVersionUID
    output.writeByte(ObjectStreamConstants.SC_SERIALIZABLE);
    output.writeShort(0); // field count
    output.writeByte(ObjectStreamConstants.TC_ENDBLOCKDATA);
    output.writeByte(ObjectStreamConstants.TC_NULL);

    ObjectInputStream input = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    assertThatThrownBy(input::readObject)
        .isInstanceOf(InvalidClassException.class)
        .hasMessageContainingAll("FaroShuffleHandle", "serialVersionUID");
  }
}
