package io.fairbuzz.cli.storage;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Creates seeded instances of the record types of any release. Optional fields are often absent. */
final class RandomValues {
    /** The components in which -1 means unknown. Elsewhere that value can be an extension marker. */
    private static final Set<String> OPTIONAL_NUMBERS = Set.of(
            "missingCount",
            "collectionLimitMicros",
            "promptDelayMillis",
            "fanOutDelayMicros",
            "maxRoundTripMicros",
            "holdMicros");

    private final SplittableRandom random = new SplittableRandom(1);

    /** Throws InvocationTargetException if a constructor refuses the drawn arguments, and InstantiationException for an unsupported component. */
    Object createValue(Type type) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            if (generic.getRawType() == Map.class) {
                return Map.of(createValue(arguments[0]), createValue(arguments[1]));
            }
            List<Object> elements = new ArrayList<>();
            for (int count = random.nextInt(3); count > 0; count--) {
                elements.add(createValue(arguments[0]));
            }
            return elements;
        }
        Class<?> rawType = (Class<?>) type;
        if (rawType.isRecord()) {
            return createRecord(rawType);
        }
        if (rawType.isEnum()) {
            return selectElement(rawType.getEnumConstants());
        }
        if (rawType.isSealed()) {
            return createValue(selectElement(rawType.getPermittedSubclasses()));
        }
        return switch (rawType.getSimpleName()) {
            case "boolean", "Boolean" -> random.nextBoolean();
            case "int", "Integer" -> selectElement(new Integer[] {0, 0, 0, 1, 1, 2, 300});
            case "long", "Long" -> selectElement(new Long[] {0L, 1L, 200_000L, 1L << 40});
            case "String" -> selectElement(new String[] {"", "00", "abcdef"});
            case "byte[]" -> new byte[random.nextInt(3)];
            default -> throw new InstantiationException("unsupported type=" + type);
        };
    }

    private Object createRecord(Class<?> type) throws ReflectiveOperationException {
        Field[] constants = Stream.of(type.getFields())
                .filter(field -> Modifier.isStatic(field.getModifiers()) && field.getType() == type)
                .toArray(Field[]::new);
        if (constants.length > 0 && random.nextBoolean()) {
            return selectElement(constants).get(null);
        }
        RecordComponent[] components = type.getRecordComponents();
        Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            boolean nullable = components[index].getAnnotatedType().getAnnotations().length > 0;
            arguments[index] =
                    nullable && random.nextBoolean() ? null : createValue(components[index].getGenericType());
            if (OPTIONAL_NUMBERS.contains(components[index].getName()) && random.nextBoolean()) {
                arguments[index] = -1;
            }
        }
        var constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }

    private <T> T selectElement(T[] elements) {
        return elements[random.nextInt(elements.length)];
    }
}
